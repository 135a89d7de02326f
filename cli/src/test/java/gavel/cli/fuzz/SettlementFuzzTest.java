package gavel.cli.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.standardwebhooks.Webhook;
import gavel.accounts.Bookings;
import gavel.accounts.Receiver;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A settlement's body, as the receiver reads it from a webhook and a restore from a file. */
class SettlementFuzzTest {
  private static final String SECRET = "whsec_" + "QUJD".repeat(11);
  private static final String BODY =
      """
      {"id":"%s","adjusts":null,"sequence":1,"house":"north","sale":"spring","lot":"1",\
      "outcome":"sold","currency":"GBP","buyer":"ann","paddle":7,"hammer":10000,"premium":2400,\
      "tax":480,"total":12880,"at":"2030-03-17T17:46:40.000Z"}""";

  private final Damage damage = new Damage();
  @TempDir Path temp;

  @Test
  void whateverTheReceiverBooksARestoreCanRead() throws Exception {
    var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var booked = new HashSet<String>();
    int rounds = Damage.rounds(1_000);
    try (var receiver = Receiver.start(any, null, temp, List.of(SECRET), "", (token, _) -> token);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var url = URI.create("http://127.0.0.1:" + receiver.address().getPort() + "/v1/settlements");
      for (int round = 0; round < rounds; round++) {
        String id = "st_" + round;
        var answer = http.send(damagedWebhook(url, id), BodyHandlers.ofString());
        assertThat(answer.statusCode()).as("round %d", round).isIn(200, 400, 401, 412);
        if (answer.statusCode() == 200) {
          booked.add(id);
        }
      }
    }
    assertThat(booked).hasSizeBetween(1, rounds - 1);
    assertThat(Bookings.read(temp))
        .allSatisfy(SettlementFuzzTest::addsUp)
        .map(Settlement::getId)
        .hasSameSizeAs(booked)
        .allMatch(booked::contains);
  }

  /** The body and the fence are signed after their damage, so that they are read. */
  private HttpRequest damagedWebhook(URI url, String id) throws Exception {
    int part = damage.below(8);
    long now = Instant.now().getEpochSecond();
    String body = part > 2 ? damage.text(BODY.formatted(id)) : BODY.formatted(id);
    String fence = header("shard=1, token=1", part == 0);
    var key = new Webhook(SECRET);
    return HttpRequest.newBuilder(url)
        .header("webhook-id", id)
        .header("webhook-timestamp", header(Long.toString(now), part == 1))
        .header("webhook-signature", header(key.sign(id, now, body), part == 2))
        .header("Gavel-Fence", fence)
        .header("Gavel-Fence-Signature", key.sign(id, now, fence))
        .POST(BodyPublishers.ofString(body))
        .build();
  }

  private String header(String good, boolean damaged) {
    return damaged ? damage.text(good).replaceAll("[^ -~]", "?").strip() : good;
  }

  @Test
  void aLineOfBookingsIsReadOrNamed() throws IOException {
    Path file = temp.resolve("bookings.jsonl");
    int refused = 0;
    int rounds = Damage.rounds(2_000);
    for (int round = 0; round < rounds; round++) {
      String line = damage.text(BODY.formatted("st_2"));
      Files.writeString(file, BODY.formatted("st_1") + "\n" + line, ISO_8859_1);
      try {
        assertThat(Bookings.read(file)).as(line).allSatisfy(SettlementFuzzTest::addsUp);
      } catch (IOException e) {
        assertThat(e.getMessage()).as(line).matches("(?s)line [23] of .* is not a settlement.*");
        refused++;
      }
    }
    assertThat(refused).isBetween(1, rounds - 1);
  }

  private static void addsUp(Settlement it) {
    assertThat(it.getHammer() + it.getPremium() + it.getTax()).isEqualTo(it.getTotal());
  }
}
