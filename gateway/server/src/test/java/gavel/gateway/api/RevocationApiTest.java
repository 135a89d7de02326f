package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.SignInLink;
import gavel.gateway.auth.Tokens;
import gavel.protocol.directory.Revocation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Revoking through two gateways, whose clocks are ten minutes ahead and ten behind. */
class RevocationApiTest extends ApiFixture {
  private static final String ALICE = "{'bidder':'alice'}";

  private static final String EVERYONE = "{'everyone':true}";

  private final Api.Lane ahead = following(Duration.ofMinutes(10));
  private final Api.Lane behind = following(Duration.ofMinutes(-10));

  @BeforeEach
  void openSale() {
    gateway = ahead;
    timedSale("");
  }

  @Test
  void aBiddersTokensAndLinksEndAtEveryGateway() {
    String issued = issue(admin, ALICE);
    String signedIn = signIn(link(admin, "alice")).is(200).json().get("token").asString();
    String unused = link(admin, "alice");
    String offline = bidder("alice");
    ledger.pass(1);
    revoke(ALICE).is(200, "bidder=alice", "by=ann");
    get("/v1/me", issued).is(401, "code=token_revoked");

    areRevoked(issued, signedIn, offline);
    signIn(unused).is(401, "code=token_revoked");
    send("POST", LOT + "/bids", issued, "{\"amount\":10000}", "Idempotency-Key", "k").is(401);
  }

  @Test
  void aTokenFromAFastClockEndsEverywhereIfAnyGatewayHasSeenIt() {
    String bob = madeOnAFastClock("bob", Role.ADMIN);
    gateway = behind;
    String alice = issue(bob, ALICE);
    gateway = ahead;
    revoke("{'staff':'bob'}").is(200);
    ledger.pass(2_000);

    areRevoked(bob, alice);
    get("/v1/me", issue(admin, "{'staff':'bob','role':'admin'}")).is(200);
    gateway = following(Duration.ZERO);
    ledger.pass(120_000);
    get("/v1/me", bob).is(401, "code=token_revoked");
    get("/v1/me", madeOnAFastClock("bob", Role.ADMIN)).is(200);
  }

  @Test
  void raisingItsDateSparesATokenThatWasIssuedMeanwhile() {
    gateway = behind;
    String fast = madeOnAFastClock("alice", Role.BIDDER);
    get("/v1/me", fast).is(200);
    gateway = ahead;
    revoke(ALICE).is(200);
    String later = issue(admin, ALICE);
    ledger.pass(2_000);
    areRevoked(fast);
    for (Api.Lane each : List.of(ahead, behind, following(Duration.ZERO))) {
      gateway = each;
      get("/v1/me", later).is(200);
    }
    revoke(ALICE).is(200);
    areRevoked(later);
  }

  @Test
  void aDateThatNoClockGaveLocksNobodyOut() {
    var muddled = new Tokens(SECRETS, List.of(), () -> Instant.ofEpochSecond(ledger.wallMillis()));
    get("/v1/me", muddled.issue("h", "alice", Role.BIDDER, Duration.ofHours(1))).is(200);
    revoke(ALICE).is(200);
    ledger.pass(2_000);
    get("/v1/me", bidder("alice")).is(200);
  }

  @Test
  void aTokenThatIsDatedOverADayAheadEndsWhetherOrNotItWasShown() {
    var muddled = new Tokens(SECRETS, List.of(), () -> Instant.ofEpochSecond(ledger.wallMillis()));
    String shown = muddled.issue("h", "alice", Role.BIDDER, Duration.ofHours(1));
    get("/v1/me", shown).is(200);
    ledger.pass(1);
    String unshown = muddled.issue("h", "alice", Role.BIDDER, Duration.ofHours(1));
    revoke(ALICE).is(200);
    areRevoked(shown, unshown);
  }

  @Test
  void oneThatWasShownStaysEndedOnceItsDateHasComeAndLocksNobodyOut() {
    Duration error = Duration.ofDays(1).plusSeconds(30);
    String bob =
        new Tokens(SECRETS, List.of(), () -> Instant.ofEpochMilli(ledger.wallMillis()).plus(error))
            .issue("h", "bob", Role.ADMIN, Duration.ofHours(1));
    gateway = following(Duration.ZERO);
    String alice = issue(bob, ALICE);
    gateway = ahead;
    revoke("{'staff':'bob'}").is(200);
    ledger.pass(60_000);

    areRevoked(bob, alice);
    gateway = following(Duration.ZERO);
    get("/v1/me", bob).is(401, "code=token_revoked");
    get("/v1/me", token("h", "bob", Role.ADMIN)).is(200);
  }

  @Test
  void soDoesOneThatWasRefusedWhenItWasShown() {
    gateway = following(Duration.ZERO);
    revoke(ALICE).is(200);
    Instant date = Instant.ofEpochMilli(ledger.wallMillis() + 30_000).plus(Duration.ofDays(1));
    String token =
        new Tokens(SECRETS, List.of(), () -> date)
            .issue("h", "alice", Role.BIDDER, Duration.ofHours(1));
    get("/v1/me", token).is(401, "code=token_revoked");
    revoke(ALICE).is(200);
    ledger.pass(60_000);
    areRevoked(token);
  }

  @Test
  void aRetryEndsNoLaterTokenFromAFastClock() {
    gateway = behind;
    keyed("alice").is(200);
    String token = madeOnAFastClock("alice", Role.BIDDER);
    get("/v1/me", token).is(200);
    keyed("alice").is(200);
    ledger.pass(2_000);
    get("/v1/me", token).is(200);
  }

  /** Pins a limit: nothing tells this token from one that was made after the revocation. */
  @Test
  @Tag("known-limit")
  void aTokenFromAFastClockThatWasNeverShownOutlivesItsRevocation() {
    String token = madeOnAFastClock("alice", Role.BIDDER);
    revoke(ALICE).is(200);
    assertThatThrownBy(() -> areRevoked(token)).isInstanceOf(AssertionError.class);
  }

  private String madeOnAFastClock(String name, Role role) {
    return new Tokens(SECRETS, List.of(), () -> Instant.ofEpochMilli(ledger.wallMillis() + 60_000))
        .issue("h", name, role, Duration.ofHours(1));
  }

  @Test
  void aTokenOrLinkIssuedStraightAfterwardsElsewhereIsGoodUntilTheNextRevocation() {
    revoke(ALICE).is(200);
    gateway = behind;
    String token = issue(admin, ALICE);
    gateway = ahead;
    get("/v1/me", token).is(200);

    revoke(ALICE).is(200);
    gateway = behind;
    String link = link(admin, "alice");
    areRevoked(token);
    get("/v1/me", signIn(link).is(200).json().get("token").asString()).is(200);
  }

  @Test
  void whatAMemberOfStaffIssuedEndsWithThemAtAnyRemove() {
    String bob = issue(admin, "{'staff':'bob','role':'admin'}");
    String cleo = issue(bob, "{'staff':'cleo','role':'admin'}");
    String alice = issue(cleo, ALICE);
    String signedIn = signIn(link(cleo, "dan")).json().get("token").asString();
    String unused = link(cleo, "dan");
    String cleosOther = issue(admin, "{'staff':'cleo','role':'admin'}");
    revoke("{'staff':'bob'}").is(200, "staff=bob");
    gateway = behind;
    post("/v1/tokens", bob, ALICE).is(401, "code=token_revoked");

    areRevoked(bob, cleo, alice, signedIn);
    signIn(unused).is(401, "code=token_revoked");
    get("/v1/me", cleosOther).is(200);
    get("/v1/me", issue(issue(admin, "{'staff':'bob','role':'admin'}"), ALICE)).is(200);
  }

  @Test
  void aGatewayThatHasNotHeardCannotRenewARevokedToken() {
    String bob = issue(admin, "{'staff':'bob','role':'admin'}");
    revoke("{'staff':'bob'}").is(200);
    ledger.pass(10_000);
    gateway = gateway(false);
    areRevoked(issue(bob, "{'staff':'bob','role':'admin'}"), issue(bob, ALICE));
  }

  @Test
  void aRevocationTouchesNoNamesakeInAnotherHouseOrAmongTheStaff() {
    List<String> namesakes =
        List.of(token("rival", "alice", Role.BIDDER), token("h", "alice", Role.CLERK));
    ledger.pass(1);
    revoke(ALICE).is(200);
    post("/v1/revocations", token("rival", "rex", Role.ADMIN), "{'staff':'ann'}").is(200);
    namesakes.forEach(token -> get("/v1/me", token).is(200));
    get("/v1/me", admin).is(200);
  }

  @Test
  void aRetryGetsTheFirstAnswerAndEndsNoLaterToken() {
    Reply first = keyed("alice").is(200);
    String later = issue(admin, ALICE);
    ledger.pass(5_000);
    gateway = behind;
    assertThat(keyed("alice").text()).isEqualTo(first.text());
    keyed("bob").is(422, "code=key_reused");
    get("/v1/me", later).is(200);
  }

  @Test
  void aHouseReadsItsOwnRevocationsOldestFirst() {
    post("/v1/revocations?based_on=1", admin, ALICE).is(200);
    post("/v1/revocations", token("rival", "rex", Role.ADMIN), "{'bidder':'zed'}").is(200);
    revoke("{'staff':'bob'}").is(200);
    Reply first =
        get("/v1/revocations?limit=1", admin)
            .is(200, "revocations/0/bidder=alice", "revocations/0/by=ann", "revocations/1=");
    get("/v1/revocations?limit=1&after=" + first.json().get("next").asString(), admin)
        .is(200, "revocations/0/staff=bob", "next=null");
  }

  @Test
  void revokingEveryoneEndsAllTheHousesTokensAndLinksSoFar() {
    revoke(ALICE).is(200);
    String alice = issue(admin, ALICE);
    String bob = issue(admin, "{'staff':'bob','role':'admin'}");
    String unused = link(admin, "cleo");
    String rival = token("rival", "rex", Role.ADMIN);
    post("/v1/revocations", bob, EVERYONE).is(200, "everyone=true", "by=bob", "bidder=");

    areRevoked(admin, bob, alice, issueWhereNotHeard(admin));
    signIn(unused).is(401, "code=token_revoked");
    get("/v1/me", rival).is(200);
    String fresh = token("h", "ann", Role.ADMIN);
    get("/v1/revocations", fresh).is(200, "revocations/0/everyone=true", "revocations/1=");
    gateway = behind;
    String again = issue(fresh, ALICE);
    get("/v1/me", again).is(200);
    get("/v1/me", signIn(link(fresh, "cleo")).is(200).json().get("token").asString()).is(200);
    post("/v1/revocations", fresh, ALICE).is(200);
    areRevoked(again);
  }

  private String issueWhereNotHeard(String issuer) {
    gateway = gateway(false);
    return issue(issuer, ALICE);
  }

  @Test
  void itEndsASendersTokenFromAFastClockAndLocksNobodyElseOut() {
    String thief = madeOnAFastClock("bob", Role.ADMIN);
    gateway = behind;
    post("/v1/revocations", thief, EVERYONE).is(200);
    ledger.pass(2_000);
    areRevoked(thief);
    get("/v1/me", token("h", "ann", Role.ADMIN)).is(200);
  }

  @Test
  void aHouseAtItsCapIsToldToRevokeEveryone() {
    ledger.directoryIsFull = true;
    revoke(ALICE).refuses(409, "too_many_revocations", "everyone");
  }

  @Test
  void aRevocationNamesOnePerson() {
    for (String body :
        List.of(
            "{}",
            "{'bidder':'a','staff':'b'}",
            "{'bidder':''}",
            "{'x':1}",
            "{'everyone':false}",
            "{'everyone':true,'staff':'b'}")) {
      revoke(body).is(400, "code=invalid");
    }
  }

  @Test
  void tokensAndLinksWithNoDateAreOlderThanAnyRevocation() throws JOSEException {
    long expiry = ledger.wallMillis() + 3_600_000;
    SignedJWT token = earlierReleasesToken("alice", "bidder");
    String unsigned = "{'id':'1','house':'h','sale':'s','bidder':'alice','expiresAt':%d,'epoch':0}";
    String link = SignInLink.sign(unsigned.replace('\'', '"').formatted(expiry), SECRETS);
    get("/v1/me", token.serialize()).is(200);
    signIn(link).is(200);

    revoke(ALICE).is(200);
    areRevoked(token.serialize());
    signIn(link).is(401, "code=token_revoked");
  }

  /** An open bug: bob had 0.4.0 issue cleo's token, which does not say so. */
  @Test
  @Tag("known-limit")
  void aTokenThatNamesNoIssuerStillOutlivesItsIssuersRevocation() throws JOSEException {
    String bob = earlierReleasesToken("bob", "admin").serialize();
    String cleo = earlierReleasesToken("cleo", "admin").serialize();
    revoke("{'staff':'bob'}").is(200);
    areRevoked(bob);
    get("/v1/me", cleo).is(200);
  }

  /** An open bug: someone of that name may hold a token that has yet to be shown. */
  @Test
  @Tag("known-limit")
  void aRevocationOfAMistypedNameIsStillConfirmed() {
    String alice = issue(admin, ALICE);
    revoke("{'bidder':'alcie'}").is(200, "bidder=alcie");
    get("/v1/me", alice).is(200);
  }

  private SignedJWT earlierReleasesToken(String name, String role) throws JOSEException {
    var claims = new JWTClaimsSet.Builder().issuer("gavel").subject(name).claim("house", "h");
    claims.claim("role", role).claim("exp", ledger.wallMillis() / 1000 + 3600);
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
    token.sign(new MACSigner(SECRETS.getFirst()));
    return token;
  }

  @Test
  void aGatewayIsNotReadyUntilItHasReadTheList() {
    ledger.mute = true;
    gateway = gateway(false);
    var read = tokens.revocations().follow(gateway.router(), ledger);
    ledger.pass(10_000);
    get("/readyz", NOBODY).is(503, "code=keys_unavailable");
    ledger.mute = false;
    ledger.runUntil(read::isDone);
    get("/readyz", NOBODY).is(200);
  }

  @Test
  void aReadIsNotAnsweredIfItsTokenIsRevokedWhileItWaits() {
    String token = issue(admin, ALICE);
    ledger.delayMillis = 500;
    var revocation = Revocation.newBuilder().setHouse("h").setName("alice").setAt(Long.MAX_VALUE);
    ledger.schedule(100_000_000, () -> ahead.tokens().revocations().add(revocation.build()));
    get(SALE + "/my/bids", token).is(401, "code=token_revoked");
  }

  @Test
  void justAfterACutNothingIsReadWithATokenUntilTheListIs() {
    ledger.gone = true;
    ledger.pass(6_000);
    ledger.gone = false;
    ledger.mute = true;
    ledger.runUntil(ahead.router()::isConnected);
    get("/v1/me", admin).is(503, "code=no_quorum");
    ledger.pass(2_000);
    get("/v1/me", admin).is(503, "code=no_quorum");
    ledger.mute = false;
    ledger.pass(800);
    get("/v1/me", admin).is(200);
  }

  @Test
  void tokensAreStillIssuedWhileTheLedgersAreDown() {
    ledger.gone = true;
    get("/v1/me", issue(admin, ALICE)).is(200);
  }

  @Test
  void aChainOfIssuersEndsBeforeItsTokenWouldBeTooLong() {
    String token = admin;
    for (int hop = 0; hop < 100; hop++) {
      Reply next = post("/v1/tokens", token, "{'staff':'%0128d','role':'admin'}".formatted(hop));
      if (next.status() != 200) {
        next.refuses(403, "forbidden", "too many issuers");
        return;
      }
      token = next.json().get("token").asString();
    }
    throw new AssertionError("a token held a hundred long names");
  }

  private Api.Lane following(Duration skew) {
    var own =
        new Tokens(SECRETS, List.of(), () -> Instant.ofEpochMilli(ledger.wallMillis()).plus(skew));
    Api.Lane lane = gateway(false, own);
    ledger.runUntil(own.revocations().follow(lane.router(), ledger)::isDone);
    return lane;
  }

  /** At both gateways, and at one that starts now. */
  private void areRevoked(String... revoked) {
    ledger.pass(1_000);
    for (Api.Lane each : List.of(ahead, behind, following(Duration.ZERO))) {
      gateway = each;
      for (String token : revoked) {
        get("/v1/me", token).is(401, "code=token_revoked");
      }
    }
  }

  private Reply revoke(String body) {
    return post("/v1/revocations", admin, body);
  }

  private Reply keyed(String bidder) {
    String body = "{\"bidder\":\"" + bidder + "\"}";
    return send("POST", "/v1/revocations", admin, body, "Idempotency-Key", "k");
  }

  private String issue(String issuer, String body) {
    return post("/v1/tokens", issuer, body).is(200).json().get("token").asString();
  }

  private String link(String issuer, String bidder) {
    Reply issued = post(SALE + "/links", issuer, "{'bidder':'" + bidder + "'}");
    return issued.is(200).json().get("link").asString();
  }

  private Reply signIn(String link) {
    return post(SALE + "/sign-ins", NOBODY, "{'link':'" + link + "','device':'phone'}");
  }
}
