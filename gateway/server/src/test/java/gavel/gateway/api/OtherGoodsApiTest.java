package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a catalogue has no column for stays with its goods, and each attribute is a cell. */
class OtherGoodsApiTest extends PlatformSaleFixture {
  private static final String HEADER = "Lot,Title,Opening";
  private static final String SHIFTED = HEADER + "\n1,Ring,100\n2,Vase,100\n3,Desk,100\n4,Rug,100";
  private static final String ENTRY = "/lots/1/entry";

  private Reply correct(String rows) {
    file(CATALOGUE, rows).is(422, "needs_same_goods=true");
    return file(CATALOGUE + "?same_goods=true", rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'images':['https://example.com/vase.jpg']",
        "'reserve':90000",
        "'consignor':'V1'",
        "'condition':'Chipped'",
        "'notice':'Restored'",
        "'attributes':[{'name':'Artist','value':'Lucie Rie'}]",
        "'metadata':[{'name':'SKU','value':'7'}]"
      })
  void nothingPassesToGoodsThatTakeTheNumber(String typed) {
    write("/lots/1/edit", "{" + typed + "}").is(200);
    String field = typed.split("'", 0)[1];
    for (String query : new String[] {"", "?edits=keep"}) {
      assertThat(
              file(CATALOGUE + query, SHIFTED)
                  .is(422, "errors/0/cell=B2", "errors/1=", "needs_same_goods=true")
                  .text())
          .contains(field);
    }
    String unseen = HEADER + "\n1,Ring,100";
    file(CATALOGUE + "?edits=replace", unseen).is(422);
    file(CATALOGUE + "?same_goods=true&dry_run=true", unseen).is(200, "changes/1=");
    file(CATALOGUE + "?edits=replace", SHIFTED).is(200, "updated=3");
    var left = read(ENTRY).is(200, "title=Ring").json().path(field);
    assertThat(left.isMissingNode() || left.isNull() || left.toString().matches("\"\"|\\[]"))
        .as(left.toString())
        .isTrue();
  }

  @Test
  void norDoesWhatAnotherFileGaveOrAFurtherImage() {
    file(CATALOGUE, HEADER + ",Reserve,Image,Image 2\n1,Vase,100,900,a.jpg,b.jpg").is(200);
    String swapped = HEADER + ",Image\n1,Desk,100,c.jpg\n2,Vase,100,a.jpg";
    assertThat(file(CATALOGUE, swapped).is(422).text()).contains("reserve, images");
    file(CATALOGUE + "?edits=replace", swapped).is(200);
    read(ENTRY).is(200, "reserve=", "images=[\"c.jpg\"]");
    file(CATALOGUE, HEADER + ",Reserve\n1,Desk,100,900").is(200, "updated=1");
  }

  @Test
  void norDoesACallOrAPlaceInTheRunningOrder() {
    put(SALE + "/running-order", admin, "{'lots':['2']}").is(200);
    file(CATALOGUE, SHIFTED).is(422, "errors/0/cell=B3");
    write("/lots/1/calls", "{'bidder':'ada'}").is(200);
    assertThat(file(CATALOGUE + "?edits=replace", SHIFTED).is(422).text()).contains("calls");
  }

  @Test
  void whatReplacingWouldClearIsNamedBesideATypedTitle() {
    write("/lots/1/edit", "{'title':'Urn','reserve':90000}").is(200);
    assertThat(file(CATALOGUE, HEADER + "\n1,Ring,100\n4,Urn,100").is(422).text())
        .contains("whose reserve");
  }

  @Test
  void lotsThatShareATitleAreToldApartByTheirDescriptions() {
    String chairs = HEADER + ",Description\n%s,Chair,100,Oak\n%s,Chair,100,Pine";
    file(CATALOGUE, chairs.formatted(1, 2)).is(200);
    write("/lots/1/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, chairs.formatted(2, 1)).is(422, "errors/0/cell=B3");
    correct(chairs.formatted(1, 2).replace("Oak", "Elm")).is(200, "updated=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Chair,100,Pine", "Chair,100,", "Armchair,100,Oak", "Lamp,100,Oak"})
  void aRowThatDropsAWordOfItsLotMayBeOfOtherGoods(String row) {
    String header = HEADER + ",Description\n";
    file(CATALOGUE, header + "4,Chair,100,Oak\n5,Chair,100,Pine").is(200);
    write("/lots/4/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, header + "4," + row).is(422, "errors/0/cell=B2", "needs_same_goods=true");
    // An old cell is passed over, which would leave the typed reserve too.
    for (String query : new String[] {"", "?edits=keep"}) {
      file(CATALOGUE + query, HEADER + ",Description,Reserve\n4," + row + ",")
          .is(422, "needs_same_goods=true");
    }
    file(CATALOGUE, header + "4,A fine chair,100,\"Old OAK, carved\"").is(200, "updated=1");
    read("/lots/4/entry").is(200, "reserve=90000");
  }

  @Test
  void soMayOneThatOnlyAddsWordsIfTheyAreAnotherLots() {
    String header = HEADER + ",Description\n";
    file(CATALOGUE, header + "4,Chair,100,\n5,Chair,100,Pine").is(200);
    write("/lots/4/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, header + "4,Chair,100,Pine\n5,Lamp,100,Brass").is(422, "errors/0/cell=B2");
  }

  /** An open bug: it cannot be told from a fuller entry of the same goods. */
  @Test
  @Tag("known-limit")
  void newGoodsWhoseTitleHasAllTheOldWordsStillGetTheReserve() {
    write("/lots/1/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, HEADER + "\n1,Vase stand,100").is(200);
    read(ENTRY).is(200, "reserve=90000");
  }

  /** An open bug: the same bytes are right if they were written after the renumbering. */
  @Test
  @Tag("known-limit")
  void bidsThatWereNeverImportedStillGoByTheNewNumbers() {
    file(CATALOGUE, SHIFTED).is(200);
    file(BIDS, "Lot,Bidder,Amount\n1,ada,300").is(200, "accepted=1");
    read("/book").is(200, "book/0/title=Ring");
  }

  @Test
  void aTypedTitleIsNotKeptOverTheCellsOfOtherGoods() {
    String header = HEADER + ",Reserve,Consignor\n";
    file(CATALOGUE, header + "4,Lamp,10,15,smith\n5,Gorgian desk,500,900,vey").is(200);
    write("/lots/5/edit", "{'title':'Georgian desk'}").is(200);
    String next = header + "4,Jug,20,,jones\n5,Lamp,10,15,smith\n6,Georgian desk,500,900,vey";
    file(CATALOGUE + "?edits=keep", next).is(422, "errors/0/cell=B3", "needs_same_goods=true");
    file(CATALOGUE + "?edits=replace", next).is(200);
    read("/lots/5/entry").is(200, "title=Lamp", "reserve=1500");
  }

  @Test
  void orByTheirAttributesAndStockNumbers() {
    String pictures = HEADER + ",Artist,SKU\n%s,Untitled,100,Miro,S1\n%s,Untitled,100,Smith,S2";
    file(CATALOGUE, pictures.formatted(4, 5)).is(200);
    write("/lots/4/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, pictures.formatted(5, 4)).is(422, "errors/0/cell=B3");
    correct(pictures.formatted(4, 5).replace("Miro", "Smith")).is(200, "updated=1");
    read("/lots/4/entry").is(200, "reserve=90000");
  }

  /** A file of 300 lots, whose first and last have these descriptions, and are rings. */
  private static String rings(String between, String first, String last) {
    return IntStream.range(12, 310)
        .mapToObj(n -> n + "," + between + ",100,Item " + n)
        .collect(
            joining(
                "\n",
                HEADER + ",Description\n11,Ring,100," + first + "\n",
                "\n310,Ring,100," + last));
  }

  @Test
  void goodsOfOneTitleDoNotChangePlacesUnseenInALongFile() {
    file(CATALOGUE, rings("Ring", "Gold", "Tin")).is(200);
    write("/lots/11/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, rings("Ring", "Tin", "Gold")).is(422, "needs_same_goods=true");
    file(CATALOGUE, rings("Ring", "Gold and boxed", "Tin")).is(200, "updated=1");
  }

  @Test
  void norDoTheOnlyTwoOfATitleThatAreFarApart() {
    file(CATALOGUE, rings("Jug", "Gold", "Tin")).is(200);
    write("/lots/11/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, rings("Jug", "Tin", "Gold")).is(422, "needs_same_goods=true");
    read("/lots/11/entry").is(200, "description=Gold", "reserve=90000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Chair in elm", "Oak chair"})
  void anOldCellThatIsPassedOverMovesNothing(String corrected) {
    file(CATALOGUE, HEADER + ",Reserve\n4,Chair,100,900\n5,Chair,100,500").is(200);
    write("/lots/5/edit", "{'title':'Oak chair'}").is(200);
    String next = HEADER + "\n4," + corrected + ",100\n5,Chair,100";
    file(CATALOGUE + "?dry_run=true", next).is(200);
    file(CATALOGUE + "?edits=replace", next).is(200, "updated=1", "kept_edits=1");
    read("/lots/4/entry").is(200, "reserve=90000");
  }

  @Test
  void aFirstDescriptionBesideANewNamesakeClearsNothing() {
    write("/lots/1/edit", "{'reserve':90000}").is(200);
    String next = HEADER + ",Description\n1,Vase,100,Ming\n4,Vase,100,";
    file(CATALOGUE + "?edits=replace", next).is(422, "needs_same_goods=true");
    file(CATALOGUE + "?same_goods=true", next).is(200, "created=1", "updated=1");
    read(ENTRY).is(200, "reserve=90000");
  }

  @Test
  void aCorrectedTitleKeepsTheRest() {
    write("/lots/1/edit", "{'reserve':90000}").is(200);
    file(CATALOGUE, HEADER + ",Description\n1,A blue vase,100,Ming").is(200, "updated=1");
    correct(HEADER + ",Description\n1,An urn,100,Ming").is(200, "updated=1");
    write("/lots/1/edit", "{'title':'A jar'}").is(200);
    file(CATALOGUE, HEADER + "\n1,An urn,100").is(200, "kept_edits=1");
    read(ENTRY).is(200, "reserve=90000");
  }

  @Test
  void eachAttributeIsWeighedByItself() {
    String file = HEADER + ",Artist,Medium,Circa,Origin\n4,Harbour,100,Gwen John,%s,1920,";
    file(CATALOGUE, file.formatted("Oil")).is(200);
    write(
            "/lots/4/edit",
            "{'attributes':[{'name':'Artist','value':'After'},{'name':'Medium','value':'Oil'},"
                + "{'name':'Origin','value':'Wales'}]}")
        .is(200);
    correct(file.formatted("Print")).is(200, "updated=1", "kept_edits=3");
    read("/lots/4/entry")
        .is(200, "attributes/0/value=After", "attributes/1/value=Print", "attributes/3=");
    file(CATALOGUE + "?same_goods=true", file.formatted("Print").replace("Gwen", "Augustus"))
        .is(422, "errors/0/cell=D2", "errors/1=");
  }

  @Test
  void aHeadingIsOneAttributeHoweverItIsSpelt() {
    String map = CATALOGUE + "?map=Maker:Attribute";
    file(map, HEADER + ",Artist,Maker,Stock No\n1,Vase,100,Marr,Rie,S-481").is(200);
    file(map, HEADER + ",ARTIST,MAKER,Stock No.\n1,Vase,100,After,Coper,S-418\n4,Jug,5,Rie,,")
        .is(200);
    read(ENTRY).is(200, "attributes/1/name=Maker", "attributes/1/value=Coper", "attributes/2=");
    read(ENTRY).is(200, "metadata/0/value=S-418", "metadata/1=");
    read("/lots/4/entry").is(200, "attributes/0/name=Artist");
  }

  @Test
  void aColumnThatIsMappedAsMetadataLeavesPublicView() {
    String file = HEADER + ",Cost\n1,Vase,100,Forty";
    file(CATALOGUE + "?map=Cost:Attribute", file).is(200);
    file(CATALOGUE + "?map=Cost:Metadata", file).is(200, "updated=1");
    read(ENTRY).is(200, "metadata/0/value=Forty");
    assertThat(get(SALE + ENTRY, NOBODY).text()).doesNotContain("Forty");
  }

  @Test
  void aHeadingThatSaysItIsPrivateIsNotPublishedUnasked() {
    file(CATALOGUE, HEADER + ",Origin (do not publish)\n1,Vase,100,A skip")
        .is(422, "questions/0/name=Origin (do not publish)");
    file(CATALOGUE, HEADER + ",Dimensions (cm),Saleroom Notice\n1,Vase,100,40,N/A").is(200);
    read(ENTRY).is(200, "attributes/0/name=Dimensions (cm)", "notice=");
  }

  @Test
  void aStockNumberThatTheSpreadsheetChangedIsRefused() {
    file(CATALOGUE, HEADER + ",SKU\n1,Vase,100,5.01235E+12").is(422, "errors/0/cell=D2");
  }

  @Test
  void columnsThatAnEarlierReleaseLeftOutRefuseNoOldFile() {
    write("/lots/1/withdraw", "{}").is(200);
    file(
            CATALOGUE + "?skip_unknown=true",
            HEADER + ",Artist,Charges\n1,Vase,100,Rie,Storage\n4,Jug,5,Rie,Storage")
        .is(200, "created=1", "ignored_columns/0=Charges");
    file(BIDDERS + "?skip_unknown=true", "Bidder,Tax Class\ncy,Trade").is(200, "created=1");
  }
}
