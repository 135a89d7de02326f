package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Client;
import gavel.gateway.config.HouseSignIn;
import gavel.gateway.signin.Hashes;
import gavel.mail.Mailer;
import gavel.protocol.directory.Revocation;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmailedLinkApiTest extends ApiFixture {
  private static final String ASK = SALE + "/emailed-links";
  private static final String ADA = "ada@home.example";

  @TempDir Path folder;

  @BeforeEach
  void turnOn() throws IOException {
    timedSale("");
    ask(ADA).refuses(404, "not_found", "does not sign people in");
    assertThat(get("/v1/gateways", NOBODY).text()).doesNotContain("sign_in");
    var option = List.of("h,from=bids@h.example,url=https://bid.example");
    signIns = HouseSignIn.parse(option, List.of(), List.of(), new Mailer(folder.toUri(), null));
    gateway = gateway(false);
  }

  private Reply ask(String email) {
    return post(ASK, NOBODY, "{'origin':'https://bid.example','lot':'1','email':'" + email + "'}");
  }

  /** The addresses in the mail that has come since the last call. */
  private List<String> mailed() throws IOException, MessagingException {
    List<String> urls = new ArrayList<>();
    try (var files = Files.list(folder)) {
      for (Path file : files.toList()) {
        try (InputStream in = Files.newInputStream(file)) {
          String text = new MimeMessage(null, in).getContent().toString();
          urls.addAll(text.lines().filter(line -> line.startsWith("http")).toList());
        }
        Files.delete(file);
      }
    }
    return urls;
  }

  private Reply use(String url, String device) {
    String link = url.substring(url.indexOf("link=") + "link=".length());
    return post(SALE + "/sign-ins", NOBODY, "{'link':'%s','device':'%s'}".formatted(link, device));
  }

  private String signIn(String email) throws Exception {
    ask(email).is(200);
    return use(mailed().getFirst(), "phone").is(200).json().get("token").asString();
  }

  private String idOf(String token) {
    return get("/v1/me", token).is(200).json().get("name").asString();
  }

  @Test
  void itLeadsBackToTheLotAndSignsOneDeviceInToTheHouseAtAnyGateway() throws Exception {
    get("/v1/gateways", NOBODY).is(200, "sign_in/0/house=h", "sign_in/0/method=email");
    ask(ADA).is(200, "expires_in_s=1800");
    String url = mailed().getFirst();
    assertThat(url).startsWith("https://bid.example/sales/s#lot=1&link=");
    get("/sales/s", NOBODY).is(200);

    gateway = gateway(false);
    String token = use(url, "phone").is(200, "email=" + ADA).json().get("token").asString();
    use(url, "other").is(409, "code=link_used");
    Reply me = get("/v1/me", token).is(200, "house=h", "role=bidder", "sale=null");
    assertThat(me.text()).contains("2030-01-08T").doesNotContain("home");
  }

  @Test
  void itEndsWhenItsHouseStopsSigningPeopleInByEmail() throws Exception {
    ask(ADA).is(200);
    signIns = List.of();
    gateway = gateway(false);
    use(mailed().getFirst(), "phone").refuses(401, "unauthorized", "no longer");
  }

  @Test
  void itExpires() throws Exception {
    ask(ADA).is(200);
    for (int minute = 0; minute < 30; minute++) {
      ledger.pass(60_000);
    }
    use(mailed().getFirst(), "phone").is(401, "code=token_expired");
  }

  @Test
  void onlyAnAddressThatHasBeenProvedNamesAnAccount() throws Exception {
    put(SALE + "/bidders/known", admin, "{'email':'" + ADA + "'}").is(201);
    String eve = signIn("eve@evil.example");
    put("/v1/my/profile", eve, "{'name':'Eve','email':'" + ADA + "'}").is(200);

    String ada = signIn(ADA);
    assertThat(idOf(ada)).isEqualTo(idOf(signIn("Ada@Home.example"))).isNotIn("known", idOf(eve));
    get("/v1/my/profile", ada).is(200, "name=null");
    assertThat(ask(ADA).text()).isEqualTo(ask("nobody@home.example").text());
  }

  @Test
  void aRevocationEndsLinksAndTokensButNotTheNextLink() throws Exception {
    String token = signIn(ADA);
    ask(ADA).is(200);
    String unused = mailed().getFirst();
    var revocation = Revocation.newBuilder().setHouse("h").setName(idOf(token));
    tokens.revocations().add(revocation.setAt(ledger.wallMillis()).build());
    get("/v1/me", token).is(401, "code=token_revoked");
    use(unused, "phone").is(401, "code=token_revoked");
    get("/v1/me", signIn(ADA)).is(200);
  }

  @Test
  void aMailboxGetsThreeAndThenOneInFiveMinutesWithNoSignOfThat() throws Exception {
    for (int i = 0; i < 10; i++) {
      countedAgainst = new Client.Network(i);
      ask("ada+" + i + "@home.example").is(200, "expires_in_s=1800");
    }
    assertThat(mailed()).hasSize(3);
    for (int i = 0; i < 10; i++) {
      ask(ADA).is(200, "expires_in_s=1800");
    }
    assertThat(mailed()).as("tags do not use up the bare address's").hasSize(3);
    ledger.pass(300_000);
    ask(ADA).is(200);
    ask(ADA).is(200);
    assertThat(mailed()).hasSize(1);
  }

  @Test
  void aStrangersTagsDoNotShutOutABidderWhoUsesOne() throws Exception {
    String tagged = "ada+auctions@home.example";
    put("/v1/my/profile", signIn(tagged), "{'name':'Ada'}").is(200);
    for (int i = 0; i < 10; i++) {
      ask("ada+" + i + "@home.example").is(200);
    }
    assertThat(mailed()).hasSize(2);
    for (int i = 0; i < 10; i++) {
      ask(tagged).is(200, "expires_in_s=1800");
    }
    assertThat(mailed()).hasSize(3);
  }

  @Test
  void anIdConfirmsNoGuessAtTheAddressUnlessItsHouseIsFromBeforeSalts() throws Exception {
    String guess = "https://mail.invalid|" + Hashes.of("bidder", "h", ADA).substring(0, 32);
    String id = idOf(signIn(ADA));
    assertThat(id).isNotEqualTo(guess);
    gateway = gateway(false);
    assertThat(idOf(signIn(ADA))).isEqualTo(id);

    ledger.salts.clear();
    assertThat(idOf(signIn(ADA))).isEqualTo(guess);
  }

  @Test
  void aNetworkIsLimitedAndNoTokenBuysMore() throws Exception {
    int asked = 0;
    while (asked < 300 && ask("p" + asked + "@home.example").status() == 200) {
      asked++;
    }
    assertThat(mailed()).hasSize(asked).hasSizeBetween(200, 201);
    ask(ADA).is(429, "code=rate_limited");
    countedAgainst = new Client.Person("h", "eve", false);
    ask(ADA).refuses(400, "invalid", "no token");
    countedAgainst = new Client.Network(2);
    ask(ADA).is(200);
  }

  @Test
  void aRequesterChoosesNeitherTheLinksHostNorAnyWordOrHeader() throws Exception {
    post(ASK, NOBODY, "{'origin':'https://evil.example','email':'a@b'}")
        .refuses(400, "invalid", "https://bid.example");
    post(ASK, NOBODY, "{'origin':'https://bid.example','email':'a@b','lot':'call 555'}").is(404);
    ask("a@b\\r\\nBcc: c@d").is(400);
    ask("a@b,c@d").is(400);
    ask("a".repeat(253) + "@b").is(400);
    assertThat(mailed()).isEmpty();
  }

  @Test
  void anOutageIsToldAndCostsTheMailboxNothing() throws Exception {
    Files.delete(folder);
    Files.createFile(folder);
    for (int i = 0; i < 5; i++) {
      ask(ADA).is(503, "code=mail_unavailable");
    }
    Files.delete(folder);
    ask(ADA).is(200);
    assertThat(mailed()).hasSize(1);
  }
}
