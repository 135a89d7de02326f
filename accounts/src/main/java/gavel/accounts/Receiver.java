package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.accounts.HttpPort.Request;
import gavel.accounts.Reports.Listing;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bundled accounts system: an HTTP server in front of double-entry books. */
public final class Receiver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Receiver.class);

  /** Twice what one takes with TLS and the longest request, so that all of them fit in the heap. */
  private static final long HEAP_A_CONNECTION = 256 << 10;

  private static final int MAX_CONNECTIONS =
      (int) Math.min(16_384, Runtime.getRuntime().maxMemory() / HEAP_A_CONNECTION);

  /** Checks staff's bearer tokens. */
  public interface Staff {
    /**
     * The house whose books the token may read for this sale.
     *
     * @throws Refused if it may not
     */
    String house(String token, String sale);

    /** Hears where a ledger of the served cluster is, which knows the revoked tokens. */
    default void ledgerIsAt(String address) {}

    /** Hears, before any request, that a ledger has said so in an earlier run. */
    default void expectLedger() {}
  }

  private record Problem(int status, String code, String detail) {}

  private record Question(String house, String sale, long after) {}

  /** For a ledger's handshake and first request, from another region too. */
  private static final Duration GRACE = Duration.ofMillis(500);

  private final HttpPort port;
  private final Staff staff;
  private final Bookkeeper bookkeeper;
  private final Deliveries deliveries;
  private final Reports reports;
  private final Signatures signatures;

  Receiver(
      InetSocketAddress listen,
      @Nullable SslContext tls,
      Path data,
      Signatures signatures,
      String pinnedCluster,
      Staff staff,
      int maxConnections)
      throws IOException {
    SqliteDatabase writing = SqliteDatabase.open(data);
    this.reports = new Reports(SqliteDatabase.open(data));
    this.staff = staff;
    this.signatures = signatures;
    this.bookkeeper = Bookkeeper.start(writing, pinnedCluster);
    if (bookkeeper.knowsOfLedgers) {
      staff.expectLedger();
    }
    this.deliveries = new Deliveries(signatures, bookkeeper);
    this.port = new HttpPort(listen, tls, maxConnections, GRACE, this::handle, System::nanoTime);
  }

  public static Receiver start(
      InetSocketAddress listen,
      @Nullable SslContext tls,
      Path data,
      List<String> webhookSecrets,
      String pinnedCluster,
      Staff staff)
      throws IOException {
    return new Receiver(
        listen, tls, data, new Signatures(webhookSecrets), pinnedCluster, staff, MAX_CONNECTIONS);
  }

  public InetSocketAddress address() {
    return port.address();
  }

  private FullHttpResponse handle(Request request) {
    FullHttpResponse response = answer(request);
    // Even a refusal says that this is the bundled receiver, so that the ledger calls again.
    if (request.method().equals("OPTIONS")) {
      response.headers().set(Announcer.HEADER, "welcome");
    }
    return response;
  }

  private FullHttpResponse answer(Request request) {
    try {
      if (request.method().equals("OPTIONS") && request.headers().contains(LatestBookings.HEADER)) {
        FullHttpResponse response = response(200, "application/json", Map.of());
        response
            .headers()
            .add(LatestBookings.HEADER, LatestBookings.answer(request, signatures, reports))
            .add(LatestBookings.TOKEN, reports.highestToken())
            .add(LatestBookings.OWN_RECEIVERS, reports.ownReceivers());
        return response;
      }
      FullHttpResponse response = response(200, "application/json", route(request));
      // It counts every house's bookings, so only ledgers are told.
      if (!request.method().equals("GET")) {
        response.headers().set(Runs.HEADER, Runs.header(bookkeeper.position()));
      }
      return response;
    } catch (Refused refused) {
      return refusal(new Problem(refused.status(), refused.code(), "" + refused.getMessage()));
    } catch (SQLException | RuntimeException e) {
      LOG.error("could not answer a request", e);
      return refusal(new Problem(500, "internal", "the receiver's log has the cause"));
    }
  }

  private Object route(Request request) throws SQLException {
    String route = request.method() + " " + target(request).getPath();
    return switch (route) {
      case "POST /v1/settlements" -> deliveries.receive(request);
      case "PUT /v1/settlements" -> deliveries.put(request);
      case "OPTIONS /v1/settlements" -> {
        staff.ledgerIsAt(deliveries.hear(request));
        yield Map.of("id", Announcer.ID);
      }
      case "GET /v1/settlements" -> list(request, Listing.SETTLEMENTS);
      case "GET /v1/adjustments" -> list(request, Listing.ADJUSTMENTS);
      case "GET /v1/conflicts" -> list(request, Listing.CONFLICTS);
      case "GET /v1/balances" -> {
        Question question = question(request);
        yield reports.balances(question.house(), question.sale());
      }
      case "GET /healthz", "GET /readyz" -> Map.of("status", "ok");
      default -> throw new Refused(404, "not_found", "there is no " + route);
    };
  }

  private static URI target(Request request) {
    try {
      return new URI(request.target());
    } catch (URISyntaxException e) {
      throw new Refused(400, "invalid", "the URL is malformed: " + e.getReason());
    }
  }

  private Object list(Request request, Listing listing) throws SQLException {
    Question question = question(request);
    return reports.page(listing, question.house(), question.sale(), question.after());
  }

  private Question question(Request request) {
    String authorization = request.header("Authorization");
    String scheme = "Bearer ";
    if (!authorization.regionMatches(true, 0, scheme, 0, scheme.length())) {
      throw new Refused(401, "unauthorized", "send a staff token as 'Authorization: Bearer TOKEN'");
    }
    Map<String, String> query = query(request);
    String sale = query.remove("sale");
    String after = Objects.requireNonNullElse(query.remove("after"), Reports.CURSOR + 0);
    if (sale == null || !query.isEmpty() || !after.matches(Reports.CURSOR + "\\d{1,18}")) {
      throw new Refused(400, "invalid", "the query takes a sale, and a page's next as after");
    }
    String house = staff.house(authorization.substring(scheme.length()).strip(), sale);
    return new Question(house, sale, Long.parseLong(after.substring(Reports.CURSOR.length())));
  }

  private static Map<String, String> query(Request request) {
    var parameters = new HashMap<String, String>();
    String query = Objects.requireNonNullElse(target(request).getRawQuery(), "");
    for (String pair : query.split("&", 0)) {
      String[] parts = pair.split("=", 2);
      parameters.put(parts[0], parts.length == 2 ? URLDecoder.decode(parts[1], UTF_8) : "");
    }
    return parameters;
  }

  static FullHttpResponse overloaded() {
    FullHttpResponse response =
        refusal(new Problem(503, "overloaded", "too many large answers are still being sent"));
    response.headers().set("Retry-After", 1);
    return response;
  }

  private static FullHttpResponse refusal(Problem problem) {
    FullHttpResponse response = response(problem.status(), "application/problem+json", problem);
    if (problem.status() == 401) {
      response.headers().set("WWW-Authenticate", "Bearer");
    }
    return response;
  }

  private static FullHttpResponse response(int status, String type, Object body) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(AccountsJson.MAPPER.writeValueAsBytes(body)));
    response.headers().set("Content-Type", type);
    return response;
  }

  @Override
  public void close() throws SQLException {
    port.close();
    reports.close();
    bookkeeper.close();
  }
}
