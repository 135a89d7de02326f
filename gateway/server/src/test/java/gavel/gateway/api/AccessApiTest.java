package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AccessApiTest extends ApiFixture {
  private static final List<Route> GUARDED =
      Routes.ALL.stream().filter(route -> route.role() != null).toList();

  private static final String TERMS = "{'title':'T','currency':'GBP'}";
  private static final String[] CSV = {"Content-Type", "text/csv"};

  @BeforeEach
  void openSale() {
    timedSale("");
    bid("alice", "k", "{'amount':75000,'kind':'max'}").is(201);
  }

  /** Asks with a body that would be taken from the right caller. */
  private Reply ask(Route route, String token) {
    String body =
        switch (route.segments().getLast()) {
          case "{sale}" -> creates(route) ? TERMS : "{}";
          case "bids", "maximum", "cancel" -> "{'amount':90000}";
          case "rostrum" -> "{'action':'open','version':1}";
          case "message" -> "{'text':'Back soon'}";
          case "running-order" -> "{'lots':[]}";
          case "calls" -> "{'paddle':1}";
          case "reserve" -> "{'reserve':0}";
          case "conditions" -> "{'text':'As seen.'}";
          case "renumber" -> "{'new_lot':'2'}";
          case "adjustments" -> "{'hammer':1}";
          case "release" -> "{'version':1,'withdraw':[]}";
          case "bidders" -> "[{'bidder':'x'}]";
          default -> "{}";
        };
    String uri =
        route.path().replace("{sale}", "s").replace("{lot}", "1").replace("{bidder}", "alice");
    if (uri.endsWith("/calls/cancel")) {
      body = "{'paddle':1}";
    }
    return send(route.method().name(), uri, token, body.replace('\'', '"'), "Idempotency-Key", "x");
  }

  private static boolean creates(Route route) {
    return route.segments().getLast().equals("{sale}") && route.method().name().equals("PUT");
  }

  private String issued(String body) {
    return post("/v1/tokens", admin, body).is(200).json().get("token").asString();
  }

  @Test
  void everyGuardedRouteRefusesLesserRolesAndOtherSales() {
    for (Route route : GUARDED) {
      assertThat(ask(route, NOBODY).is(401).headers().get("www-authenticate")).isEqualTo("Bearer");
      for (Role role : Role.values()) {
        boolean wrongSide = (role == Role.BIDDER) != (route.role() == Role.BIDDER);
        if (wrongSide || role.compareTo(route.role()) < 0) {
          ask(route, token("h", "x", role)).is(403);
        }
        ask(route, tokens.issue("h", "x", role, "another", Duration.ofHours(1))).is(403);
      }
    }
  }

  @Test
  void aSaleThatOneHouseFailedToCreateIsListedForTheHouseThatDid() {
    String rival = token("rival", "bob", Role.ADMIN);
    put("/v1/sales/late", admin, "{'title':' ','currency':'GBP'}").is(400);
    put("/v1/sales/late", rival, "{'title':'T','currency':'GBP'}").is(201);
    get("/v1/sales", rival).is(200, "sales/0/sale=late");
    assertThat(get("/v1/sales", admin).json().get("sales")).hasSize(1);
  }

  @Test
  void aPutOnAnotherHousesSaleLeavesTheDirectoryAlone() {
    put(SALE, token("rival", "bob", Role.ADMIN), TERMS).is(409, "code=sale_id_taken");
    assertThat(ledger.housesOfSale.get("s")).containsExactly("h");
  }

  @Test
  void repeatingAPutListsASaleThatTheDirectoryHasUnderAnotherHouse() {
    ledger.housesOfSale.put("s", new HashSet<>(List.of("rival")));
    get("/v1/sales", admin).is(200, "sales=[]");
    put(SALE, admin, TERMS).is(200);
    get("/v1/sales", admin).is(200, "sales/0/sale=s");
  }

  @Test
  void aCursorDoesNotCountOtherHousesSales() {
    put("/v1/sales/theirs", token("rival", "bob", Role.ADMIN), TERMS).is(201);
    put("/v1/sales/t", admin, TERMS).is(201);
    String next =
        get("/v1/sales?limit=1", admin).is(200, "sales/0/sale=s").json().get("next").asString();

    assertThat(next).hasSize(48).doesNotContain("0000");
    gateway = gateway(false);
    get("/v1/sales?after=" + next, admin).is(200, "sales/0/sale=t", "sales/1=", "next=null");
    for (String guess : List.of("2", "0".repeat(48))) {
      get("/v1/sales?after=" + guess, admin).refuses(400, "invalid", "after");
    }
  }

  @Test
  void aCursorOutlivesAChangeOfSecret() {
    String cursor = DirectoryCursor.seal(7, List.of("old"));
    assertThat(DirectoryCursor.open(cursor, List.of("new", "old"))).isEqualTo(7);
  }

  @Test
  void aSaleThatIsBusyWithAnImportStaysInItsHousesList() {
    ledger.stalled = true;
    List<String> bidders = IntStream.range(0, 201).mapToObj("{'bidder':'b%d'}"::formatted).toList();
    post(SALE + "/bidders", admin, bidders.toString()).is(201);
    get("/v1/sales", admin).is(200, "sales/0/sale=s", "sales/0/title=T");
    get(SALE + "/summary", admin).is(503, "code=importing");
  }

  @Test
  void soDoesOneWhoseShardDoesNotAnswer() {
    // The directory is asked at once, and the shard only when that has answered.
    ledger.delayMillis = 100;
    ledger.schedule(50_000_000, () -> ledger.mute = true);
    get("/v1/sales", admin).is(200, "sales/0/sale=s", "sales/0/unavailable=true");
  }

  @Test
  void aDeclinedBiddersMaximumStopsAndTheyAreToldWhy() {
    put(SALE + "/bidders/alice", admin, "{'status':'declined'}").is(200);
    bid("bob", "k", "{'amount':20000,'kind':'max'}").is(201, "standing=leading", "price=11000");
    get(SALE + "/my/bids", bidder("alice"))
        .is(200, "bids/0/amount=75000", "bids/0/cut_to=10000", "bids/0/cut_code=not_approved");
    get(LOT + "/history", admin).is(200, "events/2/type=maximum_cut", "events/2/bidder=alice");
  }

  @Test
  void staffNameASellerByIdOrByCodeInARequestOrAFile() {
    String lot = "{'title':'Vase','opening':10000,'ends_at':'%s','consignor':'%s'}";
    String bid = "{'amount':100000}";
    put(LOT, admin, lot.formatted(IN_A_MINUTE, "bob")).is(200);
    bid("bob", "k", bid).is(409, "code=own_lot");

    put(LOT, admin, lot.formatted(IN_A_MINUTE, "V17")).is(200);
    put(SALE + "/bidders/cy", admin, "{'consignor':'V17'}").is(201, "consignor=V17");
    post(SALE + "/bidders", admin, "[{'bidder':'di','consignor':'V17'}]").is(201);
    send("POST", SALE + "/bidders/import", admin, "Bidder,Vendor No\ned,v17\ncy,\n", CSV)
        .is(200, "created=1", "unchanged=1");
    for (String seller : List.of("cy", "di", "ed")) {
      bid(seller, "k", bid).is(409, "code=own_lot");
    }

    put(SALE + "/my/registration", bidder("cy"), "{'consignor':''}").is(400);
    put(SALE + "/bidders/cy", admin, "{'consignor':''}").is(200, "consignor=");
    bid("cy", "k2", bid).is(201);
  }

  @Test
  void anotherHouseCanNeitherSeeNorChangeTheSale() {
    for (Route route : GUARDED) {
      if (route.segments().contains("{sale}")) {
        Role role = route.role() == Role.BIDDER ? Role.BIDDER : Role.ADMIN;
        int forStaff = creates(route) ? 409 : 404;
        assertThat(ask(route, token("rival", "alice", role)).status())
            .as("%s %s", route.method(), route.path())
            .isEqualTo(role == Role.BIDDER ? 403 : forStaff);
      }
    }
    get("/v1/sales", token("rival", "x", Role.ADMIN)).is(200, "sales=[]");
    get("/v1/sales", admin).is(200, "sales/0/sale=s", "sales/1=");
  }

  @Test
  void onlyTheHousesStaffSeeNamesAndReserves() {
    String secret =
        "{'title':'T','opening':100,'reserve':54321,'consignor':'Duke','ends_at':'%s'}"
            .formatted(IN_A_MINUTE);
    put(SALE + "/lots/2", admin, secret).is(201);
    String otherSale = tokens.issue("h", "x", Role.ADMIN, "another", Duration.ofHours(1));
    for (String token :
        List.of(NOBODY, bidder("bob"), token("rival", "x", Role.ADMIN), otherSale)) {
      for (String uri : List.of(LOT, LOT + "/entry", SALE + "/lots", SALE + "/lots/2/entry")) {
        assertThat(get(uri, token).is(200).text())
            .doesNotContain("alice", "75000", "54321", "Duke");
      }
    }
    assertThat(get(LOT, admin).is(200).text()).doesNotContain("alice");
    get(SALE + "/lots", admin).is(200, "lots/0/leader=alice", "lots/1/reserve=54321");
  }

  @Test
  void issuedTokensExpireAndStaffTokensCannotOutliveTheirIssuer() {
    String brief = issued("{'bidder':'b','sale':'s','expires_in_s':5}");
    get("/v1/me", brief).is(200, "house=h", "name=b", "role=bidder", "sale=s");
    get("/v1/me", issued("{'staff':'c','role':'clerk'}"))
        .is(200, "role=clerk", "expires_at=2030-01-01T13:00:00.000Z");
    post("/v1/tokens", admin, "{'bidder':'b','role':'admin'}").is(400);
    ledger.pass(6_000);
    get("/v1/me", brief).is(401, "code=token_expired");
  }

  @Test
  void aLargeBodyIsReadOnlyFromStaffWhoMaySendOne() {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, SALE + "/catalogue");
    assertThatThrownBy(() -> gateway.requireFit(head, 1 << 20)).hasMessageContaining("token");
    head.headers().set("Authorization", "Bearer " + bidder("a"));
    assertThatThrownBy(() -> gateway.requireFit(head, 1 << 20)).hasMessageContaining("admin");
    head.headers().set("Authorization", "Bearer " + admin);
    gateway.requireFit(head, 32 << 20);
    assertThatThrownBy(() -> gateway.requireFit(head, (32 << 20) + 1)).hasMessageContaining("over");
  }

  @Test
  void guestsExistOnlyInTheDemo() {
    post("/v1/demo/tokens", NOBODY, "{'sale':'demo'}").is(404);
    gateway = gateway(true);
    post("/v1/demo/tokens", NOBODY, "{'sale':'s'}").is(403);
    post("/v1/demo/tokens", NOBODY, "{'sale':'demo','bidder':'alice'}").is(400);
    String guest =
        post("/v1/demo/tokens", NOBODY, "{'sale':'demo'}").json().get("token").asString();
    get("/v1/me", guest).is(200, "house=demo", "role=bidder", "sale=demo");
    get(SALE + "/my/bids", guest).is(403);
  }
}
