package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.icegreen.greenmail.user.MessageDeliveryHandler;
import com.icegreen.greenmail.util.GreenMail;
import com.icegreen.greenmail.util.ServerSetupTest;
import com.standardwebhooks.Webhook;
import com.sun.net.httpserver.HttpServer;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.notify.Notifier;
import jakarta.mail.internet.MimeMessage;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The notifier, between a real cluster and GreenMail. Each test has a house of its own. */
class NotifyIT {
  private static final Instant END = Instant.parse("2090-02-01T19:00:00Z");

  @TempDir static Path dir;
  private static String gateway;
  private static Tokens tokens;

  @TempDir Path data;
  private final String house = UUID.randomUUID().toString();
  private final String sale = "/v1/sales/" + house;
  private final GreenMail smtp = new GreenMail(ServerSetupTest.SMTP.dynamicPort());
  private final List<AutoCloseable> running = new ArrayList<>();
  private volatile Duration ahead = Duration.ZERO;
  private int marks;

  @BeforeAll
  static void startCluster() throws Exception {
    ClusterFolder folder = Run.smallCluster(dir, "--ledgers=1");
    gateway = folder.read().gateways().getFirst();
    tokens = new Tokens(folder.secrets().token());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    Run.discardCluster(dir);
  }

  @BeforeEach
  void startSmtp() {
    smtp.getSmtp().getServerSetup().setServerStartupTimeout(60_000);
    smtp.start();
  }

  @AfterEach
  void stopAll() throws Exception {
    stopNotifier();
    smtp.stop();
  }

  @Test
  void twoMaximumsSendOneNoticeAndTheCloseTellsBoth() throws Exception {
    open("live", 1, "Jug\\r\\nBcc: eve@evil.example");
    startNotifier();
    max("ada", "1", 600);
    max("ben", "1", 800);
    assertThat(news()).containsExactly("ada Outbid: lot 1, Jug Bcc: eve@evil.example");
    MimeMessage notice = mailTo("ada").getFirst();
    assertThat(notice.getAllRecipients()).hasSize(1);
    assertThat(notice.getContent().toString())
        .contains("now GBP 650.00", "/sales/" + house + "#lot=1");

    rostrum("1", "open", "hammer", "confirm");
    assertThat(news())
        .anyMatch(it -> it.startsWith("ada Not won"))
        .anyMatch(it -> it.startsWith("ben Won"));
    staff("POST", "/lots/1/adjustments", "{'bidder':'ada','hammer':60000}");
    assertThat(news())
        .anyMatch(it -> it.startsWith("ada Won"))
        .anyMatch(it -> it.startsWith("ben Not won"));
  }

  @Test
  void aWinnerHearsOfACancellationThoughTheLotIsOfferedAgainAtOnce() throws Exception {
    open("live", 1, "Jug");
    startNotifier();
    max("ada", "1", 600);
    max("ben", "1", 800);
    rostrum("1", "open", "hammer", "confirm");
    List<String> before = news();
    assertThat(before).contains("ben Won: lot 1, Jug");

    stopNotifier();
    staff("POST", "/lots/1/adjustments", "{'outcome':'cancelled'}");
    staff("POST", "/lots/1/reoffer", "{'carry_bids':true}");
    startNotifier();
    assertThat(news()).contains("ben Not won: lot 1, Jug").hasSize(before.size() + 1);
  }

  @Test
  void aStormSendsOneNoticeAndNoneThatIsUntrue() throws Exception {
    open("timed", 1, "Jug");
    startNotifier();
    stopNotifier();
    contest();
    startNotifier();
    assertThat(news()).containsExactly("ada Outbid: lot 1, Jug");

    // Ben has had no notice, so he may get one whenever he is slow to answer.
    contest();
    assertThat(news()).filteredOn(it -> it.startsWith("ada")).hasSize(1);
    assertThat(mailTo("ben").size()).isLessThanOrEqualTo(1);
    ahead = Duration.ofSeconds(61);
    PatientApi.first(() -> mailTo("ada").size(), count -> count > 1);
    assertThat(news()).filteredOn(it -> it.startsWith("ada")).hasSize(2);
  }

  @Test
  void aWatchedLotSendsOneReminderAtAQuarterToAndNoneAfterAnExtension() throws Exception {
    open("timed", 2, "Jug");
    for (String lot : List.of("1", "2")) {
      send(registered("ada"), "PUT", sale + "/my/watchlist/" + lot, "{}");
    }
    send(registered("ada"), "DELETE", sale + "/my/watchlist/2", "{}");
    startNotifier();
    ahead = Duration.between(Instant.now(), END).minusMinutes(20);
    assertThat(news()).isEmpty();
    ahead = ahead.plusMinutes(5);
    PatientApi.first(() -> mailTo("ada").size(), count -> count > 0);
    assertThat(news()).containsExactly("ada Closing soon: lot 1, Jug");

    staff("PUT", "/lots/1", "{'title':'Jug','opening':100,'ends_at':'2090-02-01T19:30:00Z'}");
    max("ada", "1", 100);
    ahead = ahead.plusMinutes(31);
    assertThat(news()).hasSize(1);
  }

  @Test
  void aLotIsComingUpOnceItIsFiveAway() throws Exception {
    open("live", 8, "Jug");
    startNotifier();
    send(registered("ada"), "PUT", sale + "/my/watchlist/7", "{}");
    rostrum("1", "open");
    assertThat(news()).isEmpty();
    rostrum("1", "pass");
    rostrum("2", "open");
    assertThat(news()).containsExactly("ada Coming up: lot 7, Jug");
    rostrum("2", "pass");
    rostrum("3", "open");
    assertThat(news()).hasSize(1);
  }

  @Test
  void fiveAwayIsByTheRunningOrder() throws Exception {
    open("live", 8, "Jug");
    staff("PUT", "/running-order", "{'lots':['1','8','7']}");
    startNotifier();
    for (String lot : List.of("8", "4", "5")) {
      send(registered("ada"), "PUT", sale + "/my/watchlist/" + lot, "{}");
    }
    rostrum("1", "open");
    assertThat(news())
        .containsExactlyInAnyOrder("ada Coming up: lot 8, Jug", "ada Coming up: lot 4, Jug");
  }

  @Test
  void aSealedBookTellsNobodyUntilItOpensAndAStrikeMisleadsNobody() throws Exception {
    String terms =
        "{'title':'S','currency':'GBP','registration':'open','kind':'live','book':'sealed'}";
    staff("PUT", "", terms);
    staff("PUT", "/lots/1", "{'title':'Jug','opening':100}");
    startNotifier();
    max("ada", "1", 600);
    max("ben", "1", 800);
    max("cy", "1", 900);
    send(registered("cy"), "POST", sale + "/my/bids/1/cancel", "{'amount':90000}");
    assertThat(news()).isEmpty();
    rostrum("1", "open");
    assertThat(news())
        .containsExactlyInAnyOrder(
            "ada Coming up: lot 1, Jug", "ben Coming up: lot 1, Jug", "ada Outbid: lot 1, Jug");

    stopNotifier();
    max("di", "1", 5_000);
    JsonNode slip = as("staff", Role.ADMIN).get(sale + "/lots/1/bids").body().at("/events/0");
    staff("POST", "/lots/1/reoffer", "{'carry_bids':true,'strike':[" + slip.get("sequence") + "]}");
    startNotifier();
    assertThat(news()).hasSize(3);
  }

  @Test
  void aBidderWhoseSlipIsStruckHearsThatTheyNoLongerLead() throws Exception {
    open("timed", 1, "Jug");
    max("ada", "1", 300);
    max("ben", "1", 110);
    max("ben", "1", 5_000);
    startNotifier();
    JsonNode slip = as("staff", Role.ADMIN).get(sale + "/lots/1/bids").body().at("/events/0");
    staff("POST", "/lots/1/reoffer", "{'carry_bids':true,'strike':[" + slip.get("sequence") + "]}");
    assertThat(news()).anyMatch(it -> it.startsWith("ben Outbid"));
  }

  @Test
  void aWaitingBidderHearsThatTheHouseHasApprovedThem() throws Exception {
    staff("PUT", "", "{'title':'Spring','currency':'GBP'}");
    startNotifier();
    send(as("ada", Role.BIDDER), "PUT", sale + "/my/registration", "{'email':'ada@home.example'}");
    send(as("staff", Role.ADMIN), "PUT", "/v1/bidders/ada", "{'status':'approved'}");
    PatientApi.first(() -> mailTo("ada").size(), count -> count > 0);
    assertThat(news()).containsExactly("ada Approved: Spring");
  }

  @Test
  void nothingGoesToWhoeverHasOptedOutOrBeenErasedOrGaveNoAddress() throws Exception {
    open("timed", 4, "Jug");
    startNotifier();
    max("ada", "1", 100);
    max("ben", "1", 200);
    assertThat(news()).hasSize(1);
    String link = mailTo("ada").getFirst().getHeader("List-Unsubscribe")[0].replaceAll("[<>]", "");
    byte[] form = "List-Unsubscribe=One-Click".getBytes(UTF_8);
    assertThat(
            new PatientApi(link, "")
                .send("POST", "", "application/x-www-form-urlencoded", form)
                .ok())
        .isTrue();

    max("ada", "2", 100);
    max("cy", "3", 100);
    send(as("staff", Role.ADMIN), "POST", "/v1/bidders/cy/erase", "{}");
    max("di", "4", 100);
    send(
        as("di", Role.BIDDER),
        "PUT",
        "/v1/my/profile",
        "{'email':'di@home.example,eve@evil.example'}");
    for (String lot : List.of("2", "3", "4")) {
      max("ben", lot, 200);
    }
    assertThat(news()).hasSize(1);
  }

  @Test
  void aNotifierThatIsKilledMidSendRepeatsTheSameIdAndLosesNothing() throws Exception {
    open("timed", 10, "Jug");
    startNotifier();
    assertThatThrownBy(this::startNotifier).hasMessageContaining("another notifier");
    stopNotifier();
    for (int lot = 1; lot <= 10; lot++) {
      max("ada", "" + lot, 100);
      max("ben", "" + lot, 200);
    }
    List<String> words = options();
    words.addFirst("notify");
    Process doomed = Run.command(Run.GAVEL, words.toArray()).inheritIO().start();
    running.add(doomed::destroyForcibly);
    MessageDeliveryHandler usual = smtp.getUserManager().getMessageDeliveryHandler();
    smtp.getUserManager()
        .setMessageDeliveryHandler(
            (message, address) -> {
              if (smtp.getReceivedMessages().length == 4) {
                doomed.destroyForcibly().onExit().join();
              }
              return usual.handle(message, address);
            });
    assertThat(doomed.waitFor(Duration.ofMinutes(2))).isTrue();
    PatientApi.first(() -> smtp.getReceivedMessages().length, count -> count == 5);

    startNotifier();
    assertThat(news()).hasSizeGreaterThan(10);
    List<String> named = new ArrayList<>();
    for (MimeMessage each : mailTo("ada")) {
      named.add(each.getSubject() + each.getMessageID());
    }
    assertThat(news().stream().distinct()).hasSize(10);
    assertThat(named.stream().distinct()).hasSize(10);
  }

  @Test
  void aTextIsSignedAndRepeatedUntilTheHookTakesIt() throws Exception {
    String secret = "whsec_" + "A".repeat(32);
    record Call(String body, Map<String, List<String>> headers) {}
    List<Call> calls = new CopyOnWriteArrayList<>();
    var down = new AtomicBoolean(true);
    var hook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    hook.createContext(
        "/",
        call -> {
          try (call) {
            var body = new String(call.getRequestBody().readAllBytes(), UTF_8);
            calls.add(new Call(body, call.getRequestHeaders()));
            call.sendResponseHeaders(down.getAndSet(false) ? 503 : 204, -1);
          }
        });
    hook.start();
    running.add(() -> hook.stop(0));
    open("timed", 2, "Jug");
    startNotifier(
        "--text-hook=http://127.0.0.1:" + hook.getAddress().getPort(),
        "--text-secret-file=" + Files.writeString(data.resolve("secret"), secret));
    send(as("cy", Role.BIDDER), "PUT", "/v1/my/profile", "{'telephone':'2'}");
    send(as("ada", Role.BIDDER), "PUT", "/v1/my/profile", "{'telephone':'1','text_notices':true}");
    max("cy", "1", 100);
    max("ada", "1", 200);
    max("ben", "1", 300);

    PatientApi.first(calls::size, count -> count == 2);
    for (Call call : calls) {
      new Webhook(secret).verify(call.body, call.headers);
      assertThat(call.body).isEqualTo(calls.getFirst().body).contains("\"to\":\"1\"", "outbid");
    }
  }

  private List<String> options() {
    return new ArrayList<>(
        List.of(
            "--dir=" + dir,
            "--data=" + data,
            "--house=" + house,
            "--from=bids@house.example",
            "--connections=1",
            "--mail=smtp://127.0.0.1:" + smtp.getSmtp().getPort()));
  }

  private Notifier startNotifier(String... more) throws Exception {
    List<String> words = options();
    words.addAll(List.of(more));
    Notifier notifier =
        CommandLine.populateCommand(new NotifyCommand(), words.toArray(String[]::new))
            .start(() -> Instant.now().plus(ahead));
    running.add(notifier);
    return notifier;
  }

  private void stopNotifier() throws Exception {
    while (!running.isEmpty()) {
      running.removeLast().close();
    }
  }

  /**
   * Every notice so far. One connection sends them in turn, so any that is due has gone once a
   * newcomer has been told of their approval, and then of a later bid that beat theirs.
   */
  private List<String> news() throws Exception {
    String mark = "mark" + ++marks;
    String other = sale + "-marks";
    PatientApi admin = as("staff", Role.ADMIN);
    send(admin, "PUT", other, "{'title':'Marks','currency':'GBP','kind':'live'}");
    send(admin, "PUT", other + "/lots/" + mark, "{'title':'Mark','opening':100}");
    send(admin, "PUT", other + "/bidders/rival", "{}");
    send(
        as(mark, Role.BIDDER),
        "PUT",
        other + "/my/registration",
        "{'email':'" + mark + "@marks.example'}");
    send(admin, "PUT", other + "/bidders/" + mark, "{'status':'approved'}");
    String bids = other + "/lots/" + mark + "/bids";
    send(as(mark, Role.BIDDER), "POST", bids, "{'amount':100,'kind':'max'}");
    send(as("rival", Role.BIDDER), "POST", bids, "{'amount':200,'kind':'max'}");
    PatientApi.first(
        () -> smtp.getReceivedMessagesForDomain("marks.example").length,
        count -> count == 2 * marks);
    List<String> news = new ArrayList<>();
    for (MimeMessage each : smtp.getReceivedMessages()) {
      String to = each.getAllRecipients()[0].toString();
      if (!to.endsWith("@marks.example")) {
        news.add(to.replace("@home.example", " ") + each.getSubject());
      }
    }
    return news;
  }

  private List<MimeMessage> mailTo(String bidder) {
    return smtp.findReceivedMessages(user -> user.getEmail().startsWith(bidder + "@"), _ -> true)
        .toList();
  }

  private void open(String kind, int lots, String title) throws Exception {
    staff(
        "PUT",
        "",
        "{'title':'Spring','currency':'GBP','registration':'open','kind':'%s'}".formatted(kind));
    String end = kind.equals("timed") ? ",'ends_at':'" + END + "'" : "";
    staff(
        "POST",
        "/lots",
        IntStream.rangeClosed(1, lots)
            .mapToObj(n -> "{'lot':'%d','title':'%s','opening':100%s}".formatted(n, title, end))
            .toList()
            .toString());
  }

  /** Ada and Ben take the lead in turn, and Ben has it last. */
  private void contest() throws Exception {
    PatientApi[] rivals = {registered("ada"), registered("ben")};
    for (int i = 0; i < 40; i++) {
      long ask = rivals[0].get(sale + "/lots/1").body().get("ask").asLong();
      send(rivals[i % 2], "POST", sale + "/lots/1/bids", "{'amount':" + ask + "}");
    }
  }

  private void max(String bidder, String lot, int pounds) throws Exception {
    String bid = "{'amount':%d,'kind':'max'}".formatted(pounds * 100);
    send(registered(bidder), "POST", sale + "/lots/" + lot + "/bids", bid);
  }

  private void rostrum(String lot, String... actions) throws Exception {
    for (String action : actions) {
      JsonNode version = as("staff", Role.ADMIN).get(sale + "/lots/" + lot).body().get("version");
      staff(
          "POST",
          "/lots/" + lot + "/rostrum",
          "{'action':'%s','version':%s}".formatted(action, version));
    }
  }

  private PatientApi registered(String bidder) throws Exception {
    PatientApi api = as(bidder, Role.BIDDER);
    send(api, "PUT", sale + "/my/registration", "{'email':'" + bidder + "@home.example'}");
    return api;
  }

  private void staff(String method, String path, String body) throws Exception {
    send(as("staff", Role.ADMIN), method, sale + path, body);
  }

  private PatientApi as(String name, Role role) {
    return new PatientApi(gateway, tokens.issue(house, name, role, Duration.ofHours(1)));
  }

  private static void send(PatientApi api, String method, String path, String body)
      throws Exception {
    var answer = api.sendJson(method, path, JsonMapper.shared().readTree(body.replace('\'', '"')));
    assertThat(answer.ok()).as("%s %s: %s", method, path, answer).isTrue();
  }
}
