package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A live sale with a sealed book and charges. */
class SealedBookApiTest extends ApiFixture {
  private static final String TERMS =
      "{'title':'Sale','currency':'GBP','registration':'open','kind':'live',%s}";
  private static final String CHARGES =
      "'charges':[{'code':'royalty','title':'Royalty','tiers':[{'from':0,'bps':400}]}],"
          + "'tax_bps':2000,'premium':[{'from':0,'bps':2500}],"
          + "'buyer_classes':[{'code':'export','exempt_from':['tax']}]";

  @BeforeEach
  void sealedSale() {
    put(SALE, admin, TERMS.formatted("'book':'sealed'")).is(201, "book=sealed");
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':38000}").is(201);
  }

  private Reply rostrum(String action) {
    long version = get(LOT, NOBODY).json().get("version").asLong();
    return post(LOT + "/rostrum", admin, "{'version':" + version + ",'action':'" + action + "'}");
  }

  @Test
  void aLedgerOfThePreviousReleaseIsSentNothingNewAndTheRefusalIsPrompt() {
    put(SALE, admin, TERMS.formatted(CHARGES)).is(200);
    ledger.releaseFormat = 5;
    long before = ledger.millis();
    String path = SALE + "/bidders/import";
    post(path, admin, "Bidder,Buyer Class\nada,export").is(503, "code=upgrading");
    post(path, admin, "Bidder\nada").is(200);
    for (String read : List.of(SALE + "/conditions", SALE + "/attributes", LOT + "/public-bids")) {
      get(read, NOBODY).is(503, "code=upgrading");
    }
    assertThat(ledger.millis() - before).isLessThan(500);
  }

  @Test
  void bidsAreHeldListedCancelledAndPlayed() {
    String shown = get(SALE + "/lots", NOBODY).text() + get(SALE, NOBODY).text();
    String receipt =
        bid("ada", "k", "{'amount':45000,'kind':'max'}")
            .is(201, "standing=held", "price=null")
            .text();
    bid("ben", "k", "{'amount':42000,'kind':'max'}").is(201, "standing=held");
    bid("ben", "k2", "{'amount':40000,'kind':'max'}").is(409, "code=already_held");
    assertThat(get(SALE + "/lots", NOBODY).text() + get(SALE, NOBODY).text()).isEqualTo(shown);
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/0/standing=held", "bids/0/held=45000");
    get(SALE + "/book", admin).is(200, "book/0/sealed_bids=2", "book/0/maximum=45000");
    String next =
        get(LOT + "/sealed-bids?limit=1", admin)
            .is(200, "bids/0/bidder=ada")
            .json()
            .get("next")
            .asString();
    get(LOT + "/sealed-bids?after=" + next, admin).is(200, "bids/0/amount=42000", "next=null");
    get(LOT + "/sealed-bids?after=x", admin).is(400);

    post(SALE + "/my/bids/1/cancel", bidder("ada"), "{'amount':45000}").is(200, "code=retracted");
    post(LOT + "/sealed-bids/cancel", admin, "{'bidder':'ada','amount':45000}")
        .is(409, "code=no_sealed_bid");
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/0/standing=dropped");
    rostrum("open").is(200, "leader=ben", "price=38000", "carried/bids=1");
    assertThat(bid("ada", "k", "{'amount':45000,'kind':'max'}").text()).isEqualTo(receipt);
    get(LOT + "/history", admin)
        .is(200, "events/1/type=bid_held", "events/4/type=bid_cancelled", "events/6/was_held=true");
    get(SALE + "/events", admin).is(200);
  }

  @Test
  void aLongFileIsCheckedWholeAndPlacedOnceInItsOrder() {
    List<Integer> clients = IntStream.range(0, 250).boxed().toList();
    post(
            SALE + "/bidders",
            admin,
            clients.stream().map(n -> "{'bidder':'c" + n + "'}").toList().toString())
        .is(201);
    String file =
        "Lot,Bidder,Maximum\n"
            + clients.stream()
                .map(n -> "1,c" + n + (n == 120 ? ",1\n" : ",500\n"))
                .collect(Collectors.joining());
    String target = SALE + "/bids/import";
    send("POST", target, admin, file + "9,c1,500\n").is(422, "errors/0/row=252");
    send("POST", target + "?dry_run=true", admin, file).is(200, "accepted=249");
    assertThat(get(SALE + "/book", admin).json().get("book")).isEmpty();
    String first =
        send("POST", target, admin, file, "Idempotency-Key", "f")
            .is(200, "rows=250", "accepted=249", "refused/0/row=122")
            .text();
    assertThat(send("POST", target, admin, file, "Idempotency-Key", "f").text()).isEqualTo(first);
    get(SALE + "/book", admin).is(200, "book/0/sealed_bids=249", "book/0/leader=c0");
  }

  @Test
  void aRowThatAddsPlusOneIsNotSaidToBeThereAlready() {
    put(SALE + "/bidders/cy", admin, "{}").is(201);
    String file = "Lot,Bidder,Maximum,Plus One\n1,cy,500,no\n1,cy,500,no\n1,cy,500,yes\n";
    var refused = send("POST", SALE + "/bids/import", admin, file).is(200).json().get("refused");
    assertThat(refused.at("/0/detail").asString()).isEqualTo("the client has this bid already");
    assertThat(refused.at("/1/detail").asString()).contains("differs in plus one");
  }

  @Test
  void chargesAreSavedAndSettledAsLines() {
    put(SALE, admin, TERMS.formatted(CHARGES)).is(200, "book=sealed", "charges/0/code=royalty");
    put(LOT, admin, "{'title':'Vase','opening':10000,'charges':['royalty']}").is(200);
    get(LOT + "/entry", NOBODY).is(200, "charges/0=royalty");
    put(SALE + "/bidders/ada", admin, "{'buyer_class':'export'}").is(201, "buyer_class=export");
    bid("ada", "k", "{'amount':45000,'kind':'max'}").is(201);
    rostrum("open").is(200);
    rostrum("hammer").is(200);
    rostrum("confirm").is(200);
    get(LOT + "/settlement", admin)
        .is(200, "premium=2900", "tax=0", "total=12900", "lines/1/amount=400");
    get(SALE + "/my/invoice", bidder("ada")).is(200, "lines/0/lines/1/title=Royalty");
    get(SALE + "/history", admin).is(200);
    get(LOT + "/history", admin).is(200);
  }
}
