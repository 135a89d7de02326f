package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sign-in link that is left in a browser's history is of no use. */
class LinkApiTest extends ApiFixture {
  @BeforeEach
  void openSale() {
    timedSale("");
  }

  @Test
  void onlyTheFirstDeviceGetsATokenThroughAnyGateway() {
    String link = link(admin);
    use(SALE, link, "phone").is(200);
    gateway = gateway(false);
    use(SALE, link, "laptop").refuses(409, "link_used", "already been used");
    String token = use(SALE, link, "phone").is(200).json().get("token").asString();
    get("/v1/me", token).is(200, "name=a", "role=bidder", "house=h", "sale=s");
    use(SALE, link(admin), "laptop").is(200);
  }

  @Test
  void aLinkIsNoTokenAndATokenIsNoLink() {
    get("/v1/me", link(admin)).is(401);
    use(SALE, bidder("a"), "phone").is(401);
    use(SALE, "bnVsbA.e30.AA", "phone").is(401);
    post(SALE + "/links", bidder("a"), "{'bidder':'a'}").is(403);
  }

  @Test
  void aLinkIsForOneSaleAndItsTokenExpiresWithIt() {
    use("/v1/sales/other", link(admin), "phone").refuses(401, "unauthorized", "another sale");
    String link = link(admin);
    ledger.pass(5_000);
    String token = use(SALE, link, "phone").is(200).json().get("token").asString();
    ledger.pass(5_000);
    get("/v1/me", token).is(401, "code=token_expired");
    use(SALE, link, "phone").refuses(401, "token_expired", "has expired");
  }

  @Test
  void aCopyOfAKeyedRequestGetsTheFirstLink() {
    Reply first = keyedLink("a").is(200);
    ledger.pass(5_000);
    gateway = gateway(false);
    assertThat(keyedLink("a").text()).isEqualTo(first.text());
    keyedLink("b").is(422, "code=key_reused");
    use(SALE, first.json().get("link").asString(), "phone").is(200);
  }

  private Reply keyedLink(String bidder) {
    String body = "{\"bidder\":\"" + bidder + "\"}";
    return send("POST", SALE + "/links", admin, body, "Idempotency-Key", "k");
  }

  private String link(String staff) {
    Reply issued = post(SALE + "/links", staff, "{'bidder':'a','expires_in_s':10}");
    return issued.is(200).json().get("link").asString();
  }

  private Reply use(String sale, String link, String device) {
    return post(sale + "/sign-ins", NOBODY, "{'link':'" + link + "','device':'" + device + "'}");
  }
}
