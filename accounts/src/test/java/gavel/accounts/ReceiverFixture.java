package gavel.accounts;

import static gavel.accounts.Samples.ANY_PORT;
import static gavel.accounts.Samples.SECRET;
import static gavel.accounts.Samples.deliver;
import static gavel.accounts.Samples.patientSink;

import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The real sink against the real receiver. In these tests a staff token is its house's name. */
@Timeout(120)
abstract class ReceiverFixture {
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir Path data;
  Receiver receiver;
  WebhookSink sink;

  @BeforeEach
  void start() throws IOException {
    receiver = Receiver.start(ANY_PORT, null, data, List.of(SECRET), "", (token, _) -> token);
    sink = patientSink(url("/v1/settlements"), SECRET);
  }

  @AfterEach
  void stop() throws Exception {
    sink.close();
    receiver.close();
  }

  HttpRequest.Builder signed(String body) {
    var signatures = new Signatures(List.of(SECRET));
    long now = Instant.now().getEpochSecond();
    String fence = new Fence(1, 1).header();
    return HttpRequest.newBuilder(url("/v1/settlements"))
        .header(Signatures.ID, "st_1")
        .header(Signatures.TIMESTAMP, Long.toString(now))
        .header(Signatures.OF_BODY, signatures.sign("st_1", now, body))
        .header(Fence.HEADER, fence)
        .header(Signatures.OF_FENCE, signatures.sign("st_1", now, fence))
        .POST(BodyPublishers.ofString(body));
  }

  Outcome send(long token, Settlement.Builder settlement) throws Exception {
    return deliver(sink, 1, token, settlement).get();
  }

  Map<String, Long> balances() throws Exception {
    var balances = new TreeMap<String, Long>();
    for (JsonNode each : report("balances").get("balances")) {
      balances.put(each.get("account").asString(), each.get("balance").asLong());
    }
    balances.values().removeIf(balance -> balance == 0);
    return balances;
  }

  List<String> ids(String list) throws Exception {
    return report(list).findValuesAsString("id");
  }

  JsonNode report(String name) throws Exception {
    return read("/v1/" + name + "?sale=spring", "north");
  }

  JsonNode read(String path, String house) throws Exception {
    var request = HttpRequest.newBuilder(url(path)).header("Authorization", "Bearer " + house);
    return AccountsJson.MAPPER.readTree(call(request).body());
  }

  static HttpResponse<String> call(HttpRequest.Builder request) throws Exception {
    return HTTP.send(request.build(), BodyHandlers.ofString());
  }

  URI url(String path) {
    return Samples.url(receiver.address(), path);
  }
}
