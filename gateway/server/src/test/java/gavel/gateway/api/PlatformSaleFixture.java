package gavel.gateway.api;

import org.junit.jupiter.api.BeforeEach;

/** A live sale with a sealed book and a platform, in which every kind of file has a use. */
class PlatformSaleFixture extends ApiFixture {
  static final String CATALOGUE = "/catalogue";
  static final String BIDDERS = "/bidders/import";
  static final String BIDS = "/bids/import";
  static final String CALLS = "/calls/import";
  static final String ORDER = "/running-order/import";
  static final String RESULTS = "/platforms/mart/results";

  @BeforeEach
  void createSale() {
    put(
            SALE,
            admin,
            "{'title':'Sale','currency':'GBP','kind':'live','book':'sealed','visibility':'public',"
                + "'platforms':[{'code':'mart','title':'Mart','first_paddle':5000,'last_paddle':5999}]}")
        .is(201);
    file(CATALOGUE, "Lot,Title,Opening\n1,Vase,100\n2,Desk,100\n3,Rug,100\n").is(200);
    file(BIDDERS, "Bidder\nada\nben\n").is(200);
  }

  Reply file(String route, String rows, String... headers) {
    return send("POST", SALE + route, admin, rows, headers);
  }

  Reply write(String path, String body) {
    return post(SALE + path, admin, body);
  }

  Reply read(String path) {
    return get(SALE + path, admin).is(200);
  }

  /** Adds a lot, and sells it for 200.00. */
  void sellToPlatform(String lot, int paddle) {
    if (get(SALE + "/lots/" + lot, admin).status() == 404) {
      put(SALE + "/lots/" + lot, admin, "{'title':'Jug','opening':10000}").is(201);
    }
    for (String action : new String[] {"open", "pass"}) {
      long version = read("/lots/" + lot).json().get("version").asLong();
      write("/lots/" + lot + "/rostrum", "{'action':'%s','version':%d}".formatted(action, version));
    }
    write("/lots/" + lot + "/adjustments", "{'paddle':" + paddle + ",'hammer':20000}").is(200);
  }
}
