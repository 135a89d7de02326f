package gavel.accounts;

import gavel.accounts.HttpPort.Request;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * By shard, the time of the latest close or adjustment in the bundled receiver's books. An archive
 * that ends before it lacks something. It is asked for as harmlessly as an {@link Announcer} calls.
 *
 * @param ownReceivers how many houses have hand-overs there, and so bookings elsewhere
 */
public record LatestBookings(Map<Integer, Instant> byShard, long highestToken, int ownReceivers) {
  /** In a request, the first shard that is wanted. In the answer, one "SHARD TIME" for each. */
  static final String HEADER = "Gavel-Latest";

  /** In the answer, the highest fencing token that the receiver has seen. */
  static final String TOKEN = HEADER + "-Token";

  static final String OWN_RECEIVERS = HEADER + "-Houses";

  private static final String SIGNATURE = HEADER + "-Signature";
  private static final String ID = "latest";

  /** So many fit in an answer's head. */
  private static final int PAGE = 128;

  /** The receiver reads every booking. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Marks, whose ids begin so, are not closes. */
  static NavigableMap<Integer, Instant> in(SqliteDatabase books, int firstShard)
      throws SQLException {
    var latest = new TreeMap<Integer, Instant>();
    books
        .rows(
            "SELECT shard, max(body ->> 'at') FROM senders JOIN bookings ON booking = number"
                + " WHERE shard >= ? AND id NOT GLOB 'rcv_*' GROUP BY shard",
            row -> Map.entry(row.getInt(1), Instant.parse(row.getString(2))),
            firstShard)
        .forEach(it -> latest.put(it.getKey(), it.getValue()));
    return latest;
  }

  static int ownReceivers(SqliteDatabase books) throws SQLException {
    return books
        .rows(
            "SELECT count(DISTINCT body ->> 'lot') FROM bookings WHERE id GLOB 'rcv_to_*'",
            row -> row.getInt(1))
        .getFirst();
  }

  /** The values of the answer's header. */
  static List<String> answer(Request request, Signatures signatures, Reports reports)
      throws SQLException {
    String first = request.header(HEADER);
    String fault =
        signatures.fault(
            ID, request.header(Signatures.TIMESTAMP), request.header(SIGNATURE), first);
    if (fault != null) {
      throw new Refused(401, "bad_signature", SIGNATURE + ": " + fault);
    }
    return reports.latest(Integer.parseInt(first)).entrySet().stream()
        .limit(PAGE)
        .map(it -> it.getKey() + " " + it.getValue())
        .toList();
  }

  /** Empty if the receiver there is not the bundled one. It blocks. */
  public static Optional<LatestBookings> ask(
      URI url, List<String> secrets, Supplier<List<X509Certificate>> authorities)
      throws IOException {
    var dialling = new Dialling("books", InetAddress::getAllByName, authorities);
    try {
      return ask(url, new Signatures(secrets), dialling);
    } finally {
      dialling.close();
    }
  }

  static Optional<LatestBookings> ask(URI url, Signatures signatures, Dialling dialling)
      throws IOException {
    if (!Announcer.mayBeBundled(url)) {
      return Optional.empty();
    }
    var poster = new Poster("", url, dialling, TIMEOUT);
    var latest = new TreeMap<Integer, Instant>();
    List<String> page;
    long token;
    int houses;
    do {
      FullHttpRequest request =
          request(poster, signatures, latest.isEmpty() ? 0 : latest.lastKey() + 1);
      HttpResponse answer = await(await(dialling.loop.submit(() -> poster.post(request))));
      int status = answer.status().code();
      if (!answer.headers().contains(Announcer.HEADER) && !Announcer.NO_ANSWER.contains(status)) {
        return Optional.empty();
      }
      if (status != 200) {
        throw new IOException("HTTP " + status);
      }
      token = Long.parseLong(answer.headers().get(TOKEN, "0"));
      houses = answer.headers().getInt(OWN_RECEIVERS, 0);
      page = answer.headers().getAll(HEADER);
      for (String value : page) {
        String[] shardAndTime = value.split(" ", 2);
        latest.put(Integer.parseInt(shardAndTime[0]), Instant.parse(shardAndTime[1]));
      }
    } while (page.size() == PAGE);
    return Optional.of(new LatestBookings(latest, token, houses));
  }

  private static FullHttpRequest request(Poster poster, Signatures signatures, int firstShard) {
    long now = Instant.now().getEpochSecond();
    String first = Integer.toString(firstShard);
    FullHttpRequest request = poster.request(new byte[0]).setMethod(HttpMethod.OPTIONS);
    request
        .headers()
        .add(Signatures.TIMESTAMP, Long.toString(now))
        .add(HEADER, first)
        .add(SIGNATURE, signatures.sign(ID, now, first));
    return request;
  }

  private static <T> T await(Future<T> coming) throws IOException {
    if (!coming.awaitUninterruptibly().isSuccess()) {
      throw new IOException(Poster.describe(coming.cause()), coming.cause());
    }
    return coming.getNow();
  }
}
