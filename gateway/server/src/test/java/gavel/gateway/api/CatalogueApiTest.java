package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Attributes, metadata, notices, filters, partial edits and the public list of bids. */
class CatalogueApiTest extends ApiFixture {
  private static final String TERMS =
      "{'title':'T','currency':'GBP','kind':'live','registration':'open'%s}";
  private static final String FILE =
      """
      Lot,Title,Opening,Artist,Category,Stock Number
      1,Untitled,1000,Gwen John,Oils,S-1
      2,Untitled,300,Paul Nash,Oils,S-2
      3,A cat,200,Gwen John,Drawings,
      """;

  @BeforeEach
  void importThreeLots() {
    put(SALE, admin, TERMS.formatted("")).is(201);
    importFile(FILE, "").is(200, "created=3", "ignored_columns=[]");
  }

  private Reply importFile(String file, String query) {
    return send("POST", SALE + "/catalogue" + query, admin, file);
  }

  private Reply rostrum(String action) {
    long version = get(LOT, NOBODY).json().get("version").asLong();
    return post(LOT + "/rostrum", admin, "{'version':" + version + ",'action':'" + action + "'}");
  }

  private List<String> found(String query) {
    List<String> lots = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page =
          get(SALE + "/lots?" + query + "&after=" + Pages.escape(after), NOBODY).is(200).json();
      page.get("lots").forEach(lot -> lots.add(lot.get("lot").asString()));
      after = page.get("next").stringValue(null);
    }
    return lots;
  }

  @Test
  void anArtistsSurnameFindsBothOfTheirLots() {
    assertThat(found("search=john")).containsExactly("1", "3");
    assertThat(found("search=john+cat")).containsExactly("3");
    post(SALE + "/lots/2/edit", admin, "{'attributes':[{'name':'Artist','value':'A. John'}]}")
        .is(200);
    assertThat(found("search=john")).containsExactly("1", "2", "3");
  }

  @Test
  void aStockNumberReachesTheSettlementAndNoPublicAnswer() {
    bid("ada", "k", "{'amount':100000,'kind':'max'}").is(201);
    List.of("open", "hammer", "confirm").forEach(action -> rostrum(action).is(200));
    get(LOT + "/settlement", admin).is(200, "metadata/0/name=Stock Number", "metadata/0/value=S-1");
    for (String path : List.of("/lots", "/lots?sort=estimate", "/lots/1/entry", "/attributes")) {
      assertThat(get(SALE + path, bidder("ada")).is(200).text()).doesNotContain("S-1");
    }
    assertThat(get(SALE + "/my/invoice", bidder("ada")).is(200).text()).doesNotContain("S-1");
    assertThat(found("search=S-1")).isEmpty();
    assertThat(found("attribute=Stock+Number:S-1")).isEmpty();
  }

  @Test
  void aNoticeKeepsThePriceAndItsDate() {
    bid("ada", "k", "{'amount':100000,'kind':'max'}").is(201);
    post(LOT + "/edit", admin, "{'notice':'Relined'}").is(200, "price=100000", "title=Untitled");
    String at =
        get(LOT + "/entry", NOBODY).is(200, "notice=Relined").json().get("notice_at").asString();
    ledger.pass(2_000);
    post(LOT + "/edit", admin, "{'condition':'Good'}").is(200, "notice_at=" + at);
    importFile(FILE, "").is(200, "unchanged=3");
    assertThat(get(SALE + "/events", admin).text()).contains("\"to\":\"Relined\"");
    post(LOT + "/edit", admin, "{'notice':null}").is(200, "notice=", "notice_at=");
    post(LOT + "/edit", admin, "{'attributes':null}").refuses(409, "lot_conflict", "same_goods");
  }

  @Test
  void anEditIsCheckedAndUndoesNoColleagues() {
    long revision = get(SALE + "/summary", admin).json().get("revision").asLong();
    post(LOT + "/edit", admin, "{'reserve':120000}").is(200, "metadata/0/value=S-1");
    post(LOT + "/edit?based_on=" + revision, admin, "{'title':'X'}")
        .is(409, "code=edited_meanwhile");
    for (String bad :
        List.of(
            "{'title':null}",
            "{'titel':'X'}",
            "{'attributes':[{'name':'A:B','value':'C'}]}",
            "{'metadata':[{'name':'A','value':'%s'}]}".formatted("x".repeat(201)),
            "{'notice':'%s'}".formatted("x".repeat(1_001)))) {
      post(LOT + "/edit", admin, bad).is(400);
    }
  }

  @Test
  void aFileChangesOnlyItsOwnColumnsAndAnOldCellUndoesNoEdit() {
    importFile("Lot,Title,Opening,Year 2020\n2,Untitled,300,Shown\n", "?map=Year+2020:Attribute")
        .is(200, "updated=1");
    importFile(FILE.replace("Paul Nash", "John Nash"), "").is(422, "needs_same_goods=true");
    importFile(FILE.replace("Paul Nash", "John Nash"), "?same_goods=true").is(200, "updated=1");
    get(SALE + "/lots/2/entry", NOBODY)
        .is(200, "attributes/0/value=John Nash", "attributes/2/name=Year 2020");
    post(LOT + "/edit", admin, "{'metadata':[{'name':'Stock Number','value':'S-9'}]}").is(200);
    importFile(FILE.replace("Paul Nash", "John Nash"), "").is(200, "kept_edits=1");
    get(LOT + "/entry", admin).is(200, "metadata/0/value=S-9");
  }

  @Test
  void lotsAreFilteredAndCounted() {
    assertThat(found("attribute=Artist:Gwen+John&attribute=Category:Oils")).containsExactly("1");
    assertThat(found("min_estimate=20001&max_estimate=30000")).containsExactly("2");
    assertThat(found("sort=estimate&search=john&closed=false")).containsExactly("3", "1");
    get(SALE + "/attributes", NOBODY)
        .is(200, "attributes/0/name=Artist", "attributes/0/values/0/lots=2", "attributes/2=");
    for (String bad : List.of("sort=price", "attribute=Oils", "sort=estimate&after=x")) {
      get(SALE + "/lots?" + bad, NOBODY).is(400);
    }
  }

  @Test
  void aFilterFindsAnAccentHoweverItIsWritten() {
    String artist = "{'attributes':[{'name':'Artist','value':'%s'}]}";
    post(LOT + "/edit", admin, artist.formatted("D\u00fcrer")).is(200);
    post(SALE + "/lots/2/edit", admin, artist.formatted("Du\u0308rer")).is(200);
    for (String typed : List.of("D%C3%BCrer", "Du%CC%88rer")) {
      assertThat(found("attribute=Artist:" + typed)).containsExactly("1", "2");
    }
  }

  @Test
  void aSortedListOfManyBlocksHasEachLotOnceWithTiesInOrder() {
    List<Integer> lots = IntStream.rangeClosed(1, 2_500).boxed().toList();
    String rows =
        lots.stream()
            .map(n -> "%d,Coin,%d,Mint %d%n".formatted(n, 100 + n % 7, n % 2))
            .collect(joining());
    importFile("Lot,Title,Opening,Origin\n" + rows, "?same_goods=true").is(200);
    get(SALE + "/lots?sort=estimate", NOBODY).is(200, "lots=[]", "next=1");
    assertThat(found("sort=-estimate&attribute=Origin:Mint+1&limit=170"))
        .isEqualTo(
            lots.stream()
                .filter(n -> n % 2 == 1)
                .sorted(Comparator.comparingInt(n -> -(n % 7)))
                .map(String::valueOf)
                .toList());
  }

  @Test
  void thePublicSeesPricesButNoBidderMaximumOrRaise() {
    bid("ada", "a", "{'amount':450000,'kind':'max'}").is(201);
    bid("ben", "b", "{'amount':150000,'kind':'max'}").is(201, "price=160000");
    Reply before = get(LOT + "/public-bids", NOBODY);
    before.is(200, "bids/0/price=160000", "bids/1/price=100000", "bids/2=");
    assertThat(before.text()).doesNotContain("ada", "ben", "450000");
    ledger.pass(2_000);
    bid("ada", "c", "{'amount':900000,'kind':'max'}").is(201);
    assertThat(get(LOT + "/public-bids", NOBODY).text()).isEqualTo(before.text());
  }

  @Test
  void aRaiseStaysUnseenAfterTheLotHasChanged() {
    post(LOT + "/edit", admin, "{'reserve':500000}").is(200);
    bid("ada", "a", "{'amount':300000,'kind':'max'}").is(201);
    String before = get(LOT + "/public-bids", NOBODY).is(200, "bids/1=").text();
    rostrum("open").is(200);
    bid("ada", "b", "{'amount':320000,'kind':'max'}").is(201);
    assertThat(get(LOT + "/public-bids", NOBODY).text()).isEqualTo(before);
    post(LOT + "/reserve", admin, "{'reserve':200000,'reason':'Seller'}").is(200, "price=200000");
    bid("ada", "c", "{'amount':400000,'kind':'max'}").is(201);
    assertThat(get(LOT + "/public-bids", NOBODY).text()).isEqualTo(before);
  }

  @Test
  void aSealedBookShowsNothingAndThenOnlyThePriceAtWhichItOpened() {
    put(SALE, admin, TERMS.formatted(",'book':'sealed'")).is(200);
    post(LOT + "/edit", admin, "{'reserve':380000}").is(200);
    bid("ada", "a", "{'amount':600000,'kind':'max'}").is(201, "standing=held");
    bid("ben", "b", "{'amount':420000,'kind':'max'}").is(201, "standing=held");
    get(LOT + "/public-bids", NOBODY).is(200, "bids=[]");
    rostrum("open").is(200, "price=450000");
    get(LOT + "/public-bids", NOBODY)
        .is(200, "bids/0/price=450000", "bids/0/earlier_bids=true", "bids/1=");
  }
}
