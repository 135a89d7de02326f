package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lists of a house's sales. This directory narrows nothing, so the shard's word decides. */
class SaleListApiTest extends ApiFixture {
  private static final String PUBLIC = "/v1/houses/h/sales";

  @Test
  void thePublicSeeOnlyPublicSalesNewestFirst() {
    timedSale(",'visibility':'public'");
    create("hidden", "draft", admin);
    create("quiet", "unlisted", admin);
    create("next", "public", admin);
    assertThat(ids(PUBLIC, NOBODY)).containsExactly("next", "s");
    assertThat(ids("/v1/sales?order=newest", admin))
        .containsExactly("next", "quiet", "hidden", "s");
    assertThat(ids("/v1/houses/nobody/sales", NOBODY)).isEmpty();

    ledger.pass(61_000);
    assertThat(ids(PUBLIC + "?finished=false", NOBODY)).containsExactly("next");
    assertThat(ids(PUBLIC + "?finished=true", NOBODY)).containsExactly("s");
    assertThat(ids("/v1/sales?finished=false", admin)).containsExactly("hidden", "quiet", "next");
    get("/v1/sales?order=best", admin).refuses(400, "invalid", "order");
  }

  @Test
  void aListSaysHowManyOfASalesLotsAreVoid() {
    timedSale(",'visibility':'public'");
    post(SALE + "/lots/1/reoffer", admin, "{}");
    get(PUBLIC, NOBODY).is(200, "sales/0/void_lots=1");
  }

  @Test
  void aListSaysHowManyOfASalesLotsAreSecondOffers() {
    timedSale(",'visibility':'public'");
    post(SALE + "/lots/1/withdraw", admin, "{}").is(200);
    post(SALE + "/lots/1/reoffer", admin, "{}");
    get(PUBLIC, NOBODY).is(200, "sales/0/lots=2", "sales/0/second_offers=1");
  }

  @Test
  void aPageIsFilledPastSalesThatAreNotWanted() {
    for (int n = 0; n < 700; n++) {
      create("s" + n, n % 300 == 0 ? "public" : "unlisted", admin);
    }
    Reply first =
        get(PUBLIC + "?limit=2", NOBODY).is(200, "sales/0/sale=s600", "sales/1/sale=s300");
    get(PUBLIC + "?limit=2&after=" + first.json().get("next").asString(), NOBODY)
        .is(200, "sales/0/sale=s0", "sales/1=", "next=null");
  }

  @Test
  void aPageOfLongDescriptionsEndsEarly() {
    String terms = "{'title':'T','currency':'GBP','description':'" + "x".repeat(20_000) + "'}";
    for (int n = 0; n < 40; n++) {
      put("/v1/sales/s" + n, admin, terms).is(201);
    }
    String next = get("/v1/sales", admin).is(200).json().get("next").asString();
    assertThat(ids("/v1/sales", admin)).hasSize(27).endsWith("s26");
    assertThat(ids("/v1/sales?after=" + next, admin)).hasSize(13).startsWith("s27");
  }

  @Test
  void theFrontPageIsTheOnlyHousesOnceItListsASale() {
    create("a", "unlisted", admin);
    assertThat(get("/", NOBODY).headers().get("location")).isEqualTo("/staff");
    create("b", "public", admin);
    assertThat(get("/", NOBODY).headers().get("location")).isEqualTo("/houses/h");
    create("c", "public", token("other", "oz", Role.ADMIN));
    assertThat(get("/", NOBODY).headers().get("location")).isEqualTo("/staff");
  }

  private void create(String id, String visibility, String token) {
    put(
            "/v1/sales/" + id,
            token,
            "{'title':'T','currency':'GBP','visibility':'" + visibility + "'}")
        .is(201);
  }

  private List<String> ids(String path, String token) {
    return get(path, token).is(200).json().findValuesAsString("sale");
  }
}
