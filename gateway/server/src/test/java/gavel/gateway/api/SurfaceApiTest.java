package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SurfaceApiTest extends ApiFixture {
  private static final List<Route> API =
      Routes.ALL.stream()
          .filter(route -> route.path().matches("/(v1|photographs)/.*|/\\w+z"))
          .toList();

  @Test
  void theDocumentDescribesExactlyTheRoutesThatAreServed() {
    JsonNode served = get("/v1/openapi.json", NOBODY).is(200).json();
    assertThat(served).isEqualTo(OpenApi.DOCUMENT);
    List<String> described = new ArrayList<>();
    served
        .get("paths")
        .forEachEntry(
            (path, item) ->
                item.propertyNames().stream()
                    .filter(name -> !name.equals("parameters"))
                    .forEach(method -> described.add(method.toUpperCase(Locale.ROOT) + path)));
    assertThat(described)
        .containsExactlyInAnyOrderElementsOf(
            API.stream().map(route -> route.method() + route.path()).toList());
  }

  @Test
  void theDocumentGivesEachRoutesRoleAndParameters() {
    for (Route route : API) {
      JsonNode operation = OpenApi.operation(route);
      Role role = route.role();
      assertThat(operation.at("/security/0/bearer/0").asString(""))
          .isEqualTo(role == null ? "" : role.label());
      assertThat(
              operation
                  .path("parameters")
                  .valueStream()
                  .map(OpenApi::resolve)
                  .filter(parameter -> parameter.get("in").asString().equals("query"))
                  .map(parameter -> parameter.get("name").asString()))
          .containsExactlyInAnyOrderElementsOf(Routes.forRole(route, Role.ADMIN).query());
    }
  }

  @Test
  void theClusterIsDescribed() {
    get("/v1/cluster", admin).is(200, "nodes/0/name=ledger-1", "shards/0/owner=ledger-1");
    get("/v1/gateways", NOBODY).is(200, "gateways/0=https://other.example", "demo=false");
  }

  @Test
  void aSalesClientsAreSteeredOrElseGivenThePeers() {
    get("/v1/cluster", admin).is(200);
    get("/v1/gateways?sale=steered", NOBODY)
        .is(200, "gateways=[\"https://home.example\"]", "weights=[7]");
    assertThat(
            get("/v1/gateways?sale=other", NOBODY)
                .is(200, "gateways/0=https://other.example")
                .text())
        .doesNotContain("weights");
    get("/v1/gateways?sale=" + "a".repeat(129), NOBODY).is(400);
  }

  @Test
  void aWrongPathMethodOrParameterIsNamed() {
    get("/v1/sale", NOBODY).is(404);
    assertThat(send("POST", LOT, admin, "").is(405).headers().get("allow"))
        .isEqualTo("GET, PUT, DELETE");
    get(SALE + "/lots?afer=1", NOBODY).refuses(400, "invalid", "unknown parameter afer");
    get(SALE + "/lots?limit=1001", NOBODY).refuses(400, "invalid", "limit");
    assertThat(send("OPTIONS", LOT, NOBODY, "").headers().get("access-control-allow-headers"))
        .contains("authorization", "idempotency-key");
  }

  @Test
  void pagesComeWithAPolicyAndNothingElseOnTheClassPathIsServed() {
    Reply page = get("/sales/s?utm_source=mail", NOBODY).is(200);
    assertThat(page.headers().get("content-security-policy"))
        .contains("default-src 'self'", "wss://other.example")
        .doesNotContain("unsafe");
    String tag = get("/web/bidder/main.js", NOBODY).is(200).headers().get("etag");
    assertThat(send("GET", "/web/bidder/main.js", NOBODY, "", "If-None-Match", tag).is(304).text())
        .isEmpty();
    get("/web/bidder/nothing.js", NOBODY).is(404);
    get("/web/..%2Fgateway/openapi.yaml", NOBODY).is(404);
  }

  @Test
  void aPagesAddressMayEndInASlash() {
    for (String page : List.of("/sales/s", "/sales/s/clerk", "/houses/h", "/staff")) {
      assertThat(get(page + "/", NOBODY).is(200).text()).isEqualTo(get(page, NOBODY).text());
    }
    get("/v1/gateways/", NOBODY).is(404);
  }

  @Test
  void onlyTheSignOutPageMayBeFramedAndOnlyByAGateway() {
    assertThat(get("/sales/s", NOBODY).headers().get("content-security-policy"))
        .contains("frame-src 'self' https://other.example;")
        .endsWith("frame-ancestors 'none'");
    Reply signOut = get("/web/bidder/sign-out.html", NOBODY).is(200);
    assertThat(signOut.headers().get("content-security-policy"))
        .endsWith("frame-ancestors 'self' https://other.example");
    get("/web/bidder/index.html", NOBODY).is(404);
  }

  @Test
  void theListOfLotsTakesItsOwnCursor() {
    timedSale("");
    put(SALE + "/lots/2", admin, "{'title':'Rug','opening':1,'ends_at':'" + IN_A_MINUTE + "'}")
        .is(201);
    String next = get(SALE + "/lots?limit=1", NOBODY).json().get("next").asString();
    get(SALE + "/lots?after=" + next, NOBODY).is(200, "lots/0/lot=2", "next=null");
  }

  @Test
  void noMangledRequestIsAServerError() {
    timedSale("");
    String[][] requests = {
      {"POST", LOT + "/bids", "{'amount':10000,'kind':'max'}"},
      {"PUT", LOT, "{'title':'é','opening':1,'ends_at':'2031-01-01T00:00:00Z','images':['a']}"},
      {"PUT", SALE, "{'title':'T','currency':'GBP','premium':[{'from':0,'bps':1}]}"},
      {"POST", SALE + "/bidders?dry_run=true", "[{'bidder':'b','limit':5,'clear_limit':false}]"},
      {"GET", SALE + "/lots?after=1&limit=2", ""},
      {"GET", LOT + "/history?after=1", ""},
    };
    String[] pieces =
        "' \\ % / { } [ ] , : 0 - . & ? null 1e999 %ff \\ud800 \\u0000 9999".split(" ", -1);
    var random = new Random(1);
    for (int i = 0; i < Integer.getInteger("gavel.fuzz", 3_000); i++) {
      String[] request = requests[random.nextInt(requests.length)].clone();
      int part = request[2].isEmpty() || random.nextInt(4) == 0 ? 1 : 2;
      int at = random.nextInt(request[part].length());
      request[part] =
          new StringBuilder(request[part])
              .replace(at, at + random.nextInt(3), pieces[random.nextInt(pieces.length)])
              .toString();
      String token = request[1].endsWith("bids") ? bidder("a") : admin;
      String body = request[2].replace('\'', '"');
      assertThat(send(request[0], request[1], token, body, "Idempotency-Key", "k" + i).status())
          .as(String.join(" ", request))
          .isLessThan(500);
    }
  }

  @Test
  void aShardsLotsAreCountedOnlyForTheHouseThatHasItAlone() {
    get("/v1/cluster", admin).is(200, "shards/0/open_lots=7");
    assertThat(get("/v1/cluster", token("rival", "rex", Role.ADMIN)).text())
        .contains("ledger-1")
        .doesNotContain("sales", "lots");
  }
}
