package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import gavel.cli.operator.Ledgers;
import gavel.cli.operator.Survey;
import gavel.client.Answer;
import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.ports.Release;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Rolls a real build of the previous release forward, one node at a time, under bids. */
@Tag("faults")
class RollingUpgradeIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String SALE = "/v1/sales/spring";
  private static final String LOT = SALE + "/lots/1";

  private static final long STEP = 100;
  private static final int NOT_IN_THE_HISTORY = 77;

  private final AtomicLong highest = new AtomicLong(STEP);
  private final List<Bidder> bidders = new ArrayList<>();
  private volatile boolean bidding = true;
  private boolean upgraded;

  @TempDir Path dir;
  private Path previous;
  private ClusterFolder folder;
  private ClusterFile cluster;
  private PatientApi staff;

  /** Each bid names it, as the pages' do. */
  private long edition;

  /** Bids through one gateway, so that each gateway is known to work at each stage. */
  private final class Bidder {
    final String name;
    final String token;
    final String gateway;
    final Map<Bid, Answer> answers = new LinkedHashMap<>();
    final AtomicInteger receipts = new AtomicInteger();

    Bidder(String name, String gateway) throws Exception {
      this.name = name;
      this.gateway = gateway;
      token = runPrevious("token", name, "--role", "bidder", "--dir", dir).strip();
    }

    Bidder bid() throws Exception {
      try (var client = new GavelClient(List.of(URI.create(gateway)), PATIENCE)) {
        for (int count = 1; bidding; count++) {
          long amount = count % 5 == 0 ? STEP : highest.addAndGet(STEP);
          var bid =
              new Bid("spring", "1", name + "-" + count, amount, Bid.Kind.EXACT, null, edition);
          Answer answer = client.bid(token, bid);
          answers.put(bid, answer);
          if (answer.status() == 201) {
            receipts.incrementAndGet();
          }
          Thread.sleep(100);
        }
      }
      return this;
    }
  }

  @BeforeEach
  void startThePreviousRelease() throws Exception {
    Run build = Run.of(Run.command(Path.of("src/test/previous-release")), Duration.ofMinutes(40));
    if (build.status() == NOT_IN_THE_HISTORY) {
      Gate.skipOutside(build.err());
    }
    previous = Path.of(build.succeeded().strip());
    folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    runPrevious(
        "up", "--dir", dir, "--port", FreePorts.range(), "--gateways", 2, "--no-demo", "--detach");
    cluster = folder.read();
    staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    var increments = List.of(Map.of("from", 0, "step", STEP));
    var terms =
        Map.of(
            "title", "Spring", "currency", "GBP", "registration", "open", "increments", increments);
    assertThat(staff.sendJson("PUT", SALE, terms)).matches(ApiClient.Answer::ok);
    assertThat(staff.sendJson("PUT", LOT, lot("Vase"))).matches(ApiClient.Answer::ok);
    edition = staff.get(SALE).body().get("edition").asLong();
    bidders.add(new Bidder("ann", cluster.gateways().getFirst()));
    bidders.add(new Bidder("bob", cluster.gateways().getLast()));
  }

  @AfterEach
  void down() throws Exception {
    if (cluster != null) {
      Run.discardCluster(dir);
    }
  }

  @Test
  void noAnswerChangesAndTheNewFormatBeginsAfterTheLastGateway() throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Bidder>> running =
          bidders.stream().map(each -> threads.submit(each::bid)).toList();
      try {
        roll();
      } finally {
        bidding = false;
      }
      for (Future<Bidder> finished : running) {
        everyRetryGetsItsFirstAnswer(finished.get());
      }
    }
    theHistoryHasExactlyTheReceipts();
    aGatewayOfThePreviousReleaseIsRefused();
  }

  private void roll() throws Exception {
    awaitReceipts(5);
    // One gateway goes early, so that gateways of each release meet ledgers of each.
    for (String node : List.of("gateway-1", "ledger-1", "ledger-2", "ledger-3", "accounts")) {
      upgrade(node);
      assertThat(bidPastANotice("after-" + node)).as("after %s", node).isEqualTo("accepted");
      assertThat(revocationOfEveryone()).as("after %s", node).contains("upgrading");
    }
    // These take twice as long as the ledgers wait for gateways to link.
    awaitReceipts(60);
    await(survey -> survey.notUpgraded().equals(List.of("gateway-2")));
    await(survey -> survey.healthy() && survey.format() == Release.PREVIOUS_FORMAT);
    assertThat(bidPastANotice("before-the-last")).isEqualTo("accepted");
    assertThat(revocationOfEveryone()).contains("upgrading");

    upgrade("gateway-2");
    await(survey -> survey.format() == Release.FORMAT && survey.notUpgraded().isEmpty());
    assertThat(bidPastANotice("upgraded")).isEqualTo("lot_changed");
    upgraded = true;
    assertThat(revocationOfEveryone()).contains("\"everyone\":true");
    aCloseIsArchivedAndSettled("last");
    awaitReceipts(5);
  }

  /**
   * A revocation in another house that forgets its bidders, which only the new format can hold,
   * through the gateway that goes first. Gives the first answer that is not a passing failure.
   */
  private String revocationOfEveryone() throws Exception {
    String admin = gavel("token", "ann", "--role=admin", "--house=other", "--dir", dir).succeeded();
    HttpRequest revocation =
        HttpRequest.newBuilder(URI.create(cluster.gateways().getFirst() + "/v1/revocations"))
            .header("Authorization", "Bearer " + admin.strip())
            .header("Idempotency-Key", "everyone")
            .POST(BodyPublishers.ofString("{\"everyone\":true,\"forget_bidders\":true}"))
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return PatientApi.first(
              () -> http.sendAsync(revocation, BodyHandlers.ofString()).join(),
              answer ->
                  answer.statusCode() != 503 || (!upgraded && answer.body().contains("upgrading")))
          .body();
    }
  }

  /**
   * Bids from before a new lot's saleroom notice, which only the new format refuses, through the
   * gateway that goes first.
   */
  private String bidPastANotice(String id) throws Exception {
    String lot = SALE + "/lots/" + id;
    assertThat(staff.sendJson("PUT", lot, lot("Chest"))).matches(ApiClient.Answer::ok);
    long seen = staff.get(SALE).body().get("edition").asLong();
    assertThat(staff.sendJson("POST", lot + "/edit", Map.of("notice", "A reproduction")))
        .matches(ApiClient.Answer::ok);
    Bidder ann = bidders.getFirst();
    try (var client = new GavelClient(List.of(URI.create(ann.gateway)), PATIENCE)) {
      var bid = new Bid("spring", id, id, STEP, Bid.Kind.EXACT, null, seen);
      Answer answer = client.bid(ann.token, bid);
      return answer.status() == 201 ? "accepted" : answer.json().path("code").asString("");
    }
  }

  private static Map<String, Object> lot(String title) {
    return Map.of("title", title, "opening", STEP, "ends_at", "2099-01-01T00:00:00.000Z");
  }

  private void upgrade(String node) throws Exception {
    LocalCluster.stop(folder, node);
    gavel("start", node, "--dir", dir).succeeded();
    await(Survey::healthy);
    awaitReceipts(5);
    aCloseIsArchivedAndSettled(node);
  }

  /** The cluster has an archive, so a close settles only once that has it. */
  private void aCloseIsArchivedAndSettled(String id) throws Exception {
    String lot = SALE + "/lots/" + id;
    assertThat(staff.sendJson("PUT", lot, lot("Jug"))).matches(ApiClient.Answer::ok);
    assertThat(staff.sendJson("POST", lot + "/withdraw", Map.of("reason", "Damaged")))
        .matches(ApiClient.Answer::ok);
    PatientApi.first(
        () -> staff.api().get(lot + "/settlement"),
        answer -> answer.body().path("status").asString("").equals("settled"));
  }

  private void everyRetryGetsItsFirstAnswer(Bidder bidder) throws Exception {
    assertThat(bidder.answers.values()).extracting(Answer::status).containsOnly(201, 409);
    try (var client = new GavelClient(List.of(URI.create(bidder.gateway)), PATIENCE)) {
      for (var first : bidder.answers.entrySet()) {
        assertThat(client.bid(bidder.token, first.getKey())).isEqualTo(first.getValue());
      }
    }
  }

  private void theHistoryHasExactlyTheReceipts() throws Exception {
    List<JsonNode> events = new ArrayList<>();
    String after = "";
    do {
      JsonNode page = staff.get(LOT + "/history?limit=1000&after=" + after).body();
      page.get("events").forEach(events::add);
      after = page.path("next").asString("");
    } while (!after.isEmpty());

    assertThat(events)
        .filteredOn(event -> event.get("type").asString().equals("bid_accepted"))
        .map(RollingUpgradeIT::outcome)
        .containsExactlyInAnyOrderElementsOf(
            bidders.stream()
                .flatMap(bidder -> bidder.answers.values().stream())
                .filter(answer -> answer.status() == 201)
                .map(receipt -> outcome(receipt.json()))
                .toList());
  }

  private static List<JsonNode> outcome(JsonNode bid) {
    return List.of(bid.get("key"), bid.get("amount"), bid.get("price"), bid.get("version"));
  }

  private void aGatewayOfThePreviousReleaseIsRefused() throws Exception {
    LocalCluster.stop(folder, "gateway-2");
    runPrevious("start", "gateway-2", "--dir", dir);

    awaitLog("ledger-1", "this cluster has begun format " + Release.FORMAT);
    awaitLog("gateway-2", "it speaks wire format 2 and this node speaks 1");
    assertThat(new ApiClient(cluster.gateways().getLast(), "").get(LOT).ok()).isFalse();
  }

  private void awaitLog(String node, String text) throws Exception {
    Path log = dir.resolve("logs").resolve(node + ".log");
    assertThat(Poll.until(PATIENCE, () -> contentOf(log.toFile()).contains(text)))
        .as(text)
        .isTrue();
  }

  private void awaitReceipts(int more) throws Exception {
    List<Integer> before = bidders.stream().map(bidder -> bidder.receipts.get()).toList();
    for (Bidder bidder : bidders) {
      int wanted = before.get(bidders.indexOf(bidder)) + more;
      assertThat(Poll.until(PATIENCE, () -> bidder.receipts.get() >= wanted))
          .as("receipts from %s", bidder.gateway)
          .isTrue();
    }
  }

  private void await(Predicate<Survey> condition) throws Exception {
    try (Ledgers ledgers = Ledgers.of(folder)) {
      assertThat(Poll.until(PATIENCE, () -> condition.test(ledgers.survey()))).isTrue();
    }
  }

  private String runPrevious(Object... arguments) throws Exception {
    return Run.of(Run.command(previous, arguments)).succeeded();
  }
}
