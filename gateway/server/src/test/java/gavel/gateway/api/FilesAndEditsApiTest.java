package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No file undoes work by hand unannounced, whether it lists lots, bidders or clients' bids. */
class FilesAndEditsApiTest extends ApiFixture {
  private static final String TERMS =
      "{'title':'T','currency':'GBP','kind':'live','tax_codes':[{'code':'M'},{'code':'V'}]%s}";
  private static final String LOTS =
      "Lot,Title,Opening,Reserve,Tax Code,Consignor\n1,Vase,100,500,M,V1\n2,Desk,100,500,M,V2\n";
  private static final String BEN = SALE + "/bidders/ben";
  private static final String BIDS = "Lot,Bidder,Amount\n";

  @BeforeEach
  void createSale() {
    put(SALE, admin, TERMS.formatted(",'visibility':'draft'")).is(201);
    lots("", LOTS).is(200);
    bidders("", "Bidder\nada\nben").is(200);
  }

  private void publish() {
    put(SALE, admin, TERMS.formatted(",'visibility':'public'")).is(200);
  }

  private Reply lots(String query, String file) {
    return post(SALE + "/catalogue" + query, admin, file);
  }

  /** Or a file without their columns could not give the lots' numbers to other goods. */
  private void clearCodes() {
    lots("", LOTS.replaceAll("M,V\\d", ",")).is(200, "updated=2");
  }

  private Reply bidders(String query, String file) {
    return post(SALE + "/bidders/import" + query, admin, file);
  }

  private Reply bids(String query, String file) {
    return send("POST", SALE + "/bids/import" + query, admin, file);
  }

  @Test
  void theSameFileLeavesEveryEditedField() {
    put(
            LOT,
            admin,
            "{'title':'Urn','opening':50000,'reserve':60000,'tax_code':'V','consignor':'V7'}")
        .is(200);
    lots("", LOTS).is(200, "unchanged=2", "kept_edits=5");
    get(LOT + "/entry", admin)
        .is(200, "title=Urn", "opening=50000", "reserve=60000", "tax_code=V", "consignor=V7");
  }

  @Test
  void aNewCellOverAnEditIsRefusedUntilStaffChoose() {
    put(
            LOT,
            admin,
            "{'title':'Vase','opening':20000,'reserve':50000,'tax_code':'M','consignor':'V1'}")
        .is(200);
    String file = LOTS.replace("Vase,100", "Vase,300");
    assertThat(lots("", file).is(422, "errors/0/cell=C2", "errors/1=").text())
        .contains("200.00 GBP");
    lots("?edits=replace&dry_run=true", file).is(200, "changes/0/to=30000");
    lots("?edits=keep", file).is(200, "kept_edits=1");
    lots("", file).is(200, "kept_edits=1");
    get(LOT + "/entry", admin).is(200, "opening=20000");
  }

  @Test
  void aColumnThatNoFileHadDoesNotClearWhatWasTyped() {
    put(LOT, admin, "{'title':'Vase','opening':10000,'reserve':50000,'condition':'Chipped'}")
        .is(200);
    lots("", "Lot,Title,Opening,Condition\n1,Vase,100,").is(200, "kept_edits=1");
    get(LOT + "/entry", admin).is(200, "condition=Chipped");
  }

  @Test
  void aDryRunsChangesTakeRoomAsALongAnswerDoes() {
    String file = LOTS.replace("Vase,100", "Vase,300");
    // The file itself fits, and its changes do not.
    var roomForFile = memory.new Reservation(new CallMemory.Account("h", false));
    assertThat(roomForFile.take((long) Route.LIST_GROWTH * file.length())).isTrue();
    var others = reserveAll("h");
    roomForFile.release();
    lots("?dry_run=true", file).is(503, "code=overloaded");
    others.release();
    ledger.pass(11_000);
    lots("?dry_run=true", file).is(200, "changes/0/to=30000");
    ledger.pass(1);
    assertThat(memory.reserved()).isZero();
  }

  @Test
  void anEditDoesNotPassToOtherGoodsThatTakeTheNumber() {
    clearCodes();
    post(LOT + "/reserve", admin, "{'reserve':12000}").is(200);
    String swapped = "Lot,Title,Opening,Reserve\n1,Desk,100,500\n2,Vase,100,120\n";
    lots("", swapped.replace("120", "500")).is(422, "errors/0/cell=D2");
    lots("?edits=replace&dry_run=true", swapped.replace("120", "500")).is(200, "changes/0/to=Desk");
    lots("", swapped).is(200, "updated=2");
    get(LOT + "/entry", admin).is(200, "title=Desk", "reserve=50000");
  }

  @Test
  void norIsItKeptForThem() {
    clearCodes();
    post(LOT + "/reserve", admin, "{'reserve':30000}").is(200);
    String file = "Lot,Title,Opening,Reserve\n1,Lamp,20,\n3,Vase,100,500\n";
    assertThat(lots("?edits=keep", file).is(422, "errors/0/cell=D2", "needs_same_goods=").text())
        .contains("calls lot \\\"3");
    lots("?edits=keep", file.replace("3,Vase", "3,Urn")).is(422, "needs_same_goods=true");
    lots("?edits=keep", file.replace("500", "300")).is(200);
    get(LOT + "/entry", admin).is(200, "title=Lamp", "reserve=");
    get(SALE + "/lots/3/entry", admin).is(200, "reserve=30000");
  }

  @Test
  void aNeighbourThatStaysAsItIsShowsNoMove() {
    String file = LOTS.replace("Desk,100,500", "Vase,100,120");
    lots("", file).is(200);
    post(LOT + "/reserve", admin, "{'reserve':12000}").is(200);
    lots("", file.replace("1,Vase", "1,Blue vase")).is(422, "errors/0/cell=D2");
  }

  @Test
  void anEditDoesNotPassToOtherGoodsOfTheSameTitle() {
    clearCodes();
    String header = "Lot,Title,Opening,Reserve,Description\n";
    lots("", header + "1,Vase,100,500,Glass").is(200);
    post(LOT + "/reserve", admin, "{'reserve':12000}").is(200);
    String file = header + "1,Vase,100,500,Ming\n3,Vase,100,%s,Glass";
    lots("", file.formatted(500)).is(422, "errors/0/cell=D2");
    lots("", file.formatted(120)).is(200, "created=1");
    get(LOT + "/entry", admin).is(200, "reserve=50000");
  }

  @Test
  void aRemovedLotIsKnownWhateverItsTitleOrZeros() {
    lots("", "Lot,Title,Opening\n003,Rug,5").is(200);
    post(LOT + "/renumber", admin, "{'new_lot':'9'}").is(200);
    post(SALE + "/lots/003/renumber", admin, "{'new_lot':'8'}").is(200);
    String file = "Lot,Title,Opening\n1,vase,100\n3,Rug,5";
    lots("", file).is(422, "errors/0/cell=A2", "errors/1/cell=A3");
    lots("?edits=replace", file).is(200, "created=2");
  }

  @Test
  void aLongListFromAProgramIsAnEditToo() {
    String list =
        IntStream.range(10, 310)
            .mapToObj("{'lot':'%s','title':'Jug','opening':500,'reserve':900}"::formatted)
            .collect(Collectors.joining(",", "[", "]"));
    post(SALE + "/lots", admin, list).is(201);
    ledger.pass(5_000);
    lots("", "Lot,Title,Opening,Reserve\n10,Jug,5,").is(422, "errors/0/cell=D2");
  }

  @Test
  void anImageThatWasPutInFrontStays() {
    String file = "Lot,Title,Opening,Image\n3,Rug,5,https://example.com/a.jpg";
    lots("", file).is(200);
    put(
            SALE + "/lots/3",
            admin,
            "{'title':'Rug','opening':500,'images':['https://example.com/b.jpg','https://example.com/a.jpg']}")
        .is(200);
    lots("", file).is(200, "unchanged=1", "kept_edits=1");
  }

  @Test
  void aSecondBarCountsAfterAnEmptyCell() {
    String map = "?map=On%20Stop:Barred";
    bidders(map, "Bidder,On Stop\nben,yes").is(200);
    put(BEN, admin, "{'status':'approved'}").is(200);
    bidders(map, "Bidder,On Stop\nben,").is(200, "unchanged=1");
    bidders(map, "Bidder,On Stop\nben,yes").is(200, "updated=1");
  }

  @Test
  void aFirstListDoesNotApproveABidderWhomStaffSetBack() {
    put(SALE + "/bidders/cy", admin, "{'status':'pending'}").is(201);
    bidders("", "Bidder,Status\ncy,approved").is(422, "errors/0/cell=B2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,ada,1000\n1,ada,2000", "1,ada,2000\n1,ada,1000"})
  void noneOfAClientsRowsUndoesAStrike(String rows) {
    publish();
    int accepted = bids("", BIDS + rows).is(200).json().get("accepted").asInt();
    post(
            LOT + "/reoffer",
            admin,
            "{'carry_bids':true,'strike':%s}".formatted(accepted == 2 ? "[2,3]" : "[2]"))
        .is(200);
    bids("", BIDS + rows).is(200, "accepted=0", "refused/1/code=edited_meanwhile");
  }

  @Test
  void noneOfAClientsRowsUndoesALowering() {
    publish();
    String file = BIDS + "1,ada,600\n1,ada,1000\n1,ada,2000";
    bids("", file).is(200, "accepted=3");
    post(LOT + "/maximum", admin, "{'bidder':'ada','amount':60000}").is(200);
    for (String query : new String[] {"?dry_run=true", "", "", "?edits=replace"}) {
      bids(query, file).is(200, "accepted=0", "refused/1/code=edited_meanwhile");
    }
  }

  @Test
  void anExportThatIsReadBackDoesNotReviveAnOldCell() {
    post(LOT + "/reserve", admin, "{'reserve':12000}").is(200);
    lots("", get(SALE + "/results.csv", admin).text()).is(200, "unchanged=2");
    lots("", LOTS).is(422, "errors/0/cell=D2");
    lots("", LOTS.replace("Vase,100,500", "Vase,100,130")).is(200, "updated=1");
  }

  @Test
  void aRenumberedLotIsNotListedAgain() {
    post(LOT + "/renumber", admin, "{'new_lot':'9'}").is(200);
    lots("", LOTS).is(422, "errors/0/cell=A2");
    lots("", LOTS.replace("1,Vase", "9,Vase") + "1,Rug,5,,,").is(200, "created=1", "unchanged=2");
  }

  private void renumber(String from, String to) {
    post(SALE + "/lots/" + from + "/renumber", admin, "{'new_lot':'" + to + "'}").is(200);
  }

  private void swap() {
    renumber("1", "9");
    renumber("2", "1");
    renumber("9", "2");
  }

  @Test
  void aRowDoesNotLandOnTheLotThatTookItsNumber() {
    swap();
    String old = LOTS.replace("Vase,100,500", "Vase,100,900");
    for (String query : List.of("", "?edits=keep", "?same_goods=true")) {
      lots(query, old).is(422, "errors/0/cell=A2", "errors/1/cell=A3", "errors/2=");
    }
    lots("", old.replace("1,Vase", "2,Vase").replace("2,Desk", "1,Desk")).is(200, "updated=1");
    get(SALE + "/lots/2/entry", admin).is(200, "title=Vase", "reserve=90000");
    lots("", old).is(422);
    lots("?edits=replace", old).is(200, "updated=2");
    get(LOT + "/entry", admin).is(200, "title=Vase", "reserve=90000", "consignor=V1");
    lots("", LOTS).is(200, "updated=1");
  }

  @Test
  void norOnOneThatWasTypedInPlaceOfItsOwn() {
    assertThat(send("DELETE", LOT, admin, "").status()).isEqualTo(200);
    put(LOT, admin, "{'title':'Lamp','opening':10000}").is(201);
    lots("?edits=keep", LOTS).is(422, "errors/0/cell=A2");
  }

  @Test
  void aNewRowDoesNotReplaceGoodsThatStaffMovedToItsNumber() {
    renumber("1", "3");
    String file = "Lot,Title,Opening\n3,Urn,100";
    lots("", file).is(422, "errors/0/cell=B2", "needs_same_goods=true");
    lots("?same_goods=true", file).is(200, "updated=1");
  }

  @Test
  void swappedLotsThatAFileCannotTellApartNeedStaffsWordForAChange() {
    String file = "Lot,Title,Opening\n1,Chair,100\n2,Chair,100";
    lots("?same_goods=true", file).is(200);
    renumber("1", "9");
    renumber("9", "1");
    lots("?dry_run=true", file.replace("1,Chair,100", "1,Chair,200")).is(200);
    swap();
    lots("", file).is(200, "unchanged=2");
    lots("", file.replace("100", "200")).is(422, "errors/0/row=2", "errors/1/row=3");
    lots("?same_goods=true", file.replace("100", "200")).is(200, "updated=2");
    lots("", file.replace("100", "300")).is(200, "updated=2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9", "1-R"})
  void aRemovedReserveStaysRemovedUnderANewId(String id) {
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    if (id.equals("9")) {
      renumber("1", id);
    } else {
      publish();
      post(LOT + "/reoffer", admin, "{}").is(200);
    }
    lots("", LOTS.replace("1,Vase", id + ",Vase")).is(200, "unchanged=2", "kept_edits=1");
  }

  @Test
  void orUnderOneThatTheFileGives() {
    clearCodes();
    String file = "Lot,Title,Opening,Reserve\n%s,Vase,100,500\n%s,Desk,100,";
    lots("", file.formatted(1, 2)).is(200);
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    lots("", file.formatted(2, 1)).is(422, "errors/0/cell=D3");
    lots("", file.formatted(2, 1).replace("500", "")).is(200, "updated=2");
  }

  @Test
  void orUnderOneThatIsFarDownALongFile() {
    String file =
        IntStream.range(3, 1_200)
            .mapToObj("%s,Jug,5,\n"::formatted)
            .collect(
                Collectors.joining(
                    "", "Lot,Title,Opening,Reserve\n%s,Vase,100,500\n", "%s,Rug,100,"));
    lots("", file.formatted(1, 1_200)).is(200);
    ledger.pass(5_000);
    post(LOT + "/reserve", admin, "{'reserve':0}").is(200);
    lots("", file.formatted(1_200, 1)).is(422, "errors/0/row=1200", "needs_same_goods=true");
    String retitled = file.formatted(1, 1_200).replace("Vase,100,500", "Urn,100,");
    lots("?same_goods=true", retitled).is(200, "updated=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutIsFinalAndPutsANewAmountInDoubt(boolean byHand) {
    publish();
    if (byHand) {
      post(LOT + "/bids", admin, "{'bidder':'ada','amount':200000,'source':'commission'}").is(201);
    } else {
      bids("", BIDS + "1,ada,1200\n1,ada,2000").is(200, "accepted=2");
    }
    put(SALE + "/bidders/ada", admin, "{'limit':70000}").is(200);
    bids("", BIDS + "1,ben,1000").is(200, "accepted=1");
    put(SALE + "/bidders/ada", admin, "{'clear_limit':true}").is(200);
    bids("", BIDS + "1,ada,2000").is(200, "refused/0/code=edited_meanwhile");
    assertThat(bids("", BIDS + "1,ada,1500\n1,ada,1800").is(200, "accepted=0").text())
        .contains("cut to 700.00 GBP", "(edits)");
    bids("?edits=replace", BIDS + "1,ada,1500\n1,ada,1800").is(200, "accepted=2");
    bids("?edits=replace", BIDS + "1,ada,2000").is(200, "refused/0/code=edited_meanwhile");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutOutlastsTheClientsLaterBidsOnline(boolean alsoOnAnotherLot) {
    publish();
    post(LOT + "/bids", admin, "{'bidder':'ada','amount':200000,'source':'commission'}").is(201);
    put(SALE + "/bidders/ada", admin, "{'limit':70000}").is(200);
    bids("", BIDS + "1,ben,1000").is(200, "accepted=1");
    put(SALE + "/bidders/ada", admin, "{'clear_limit':true}").is(200);
    for (int pounds : List.of(900, 1_200)) {
      if (alsoOnAnotherLot) {
        bids("", BIDS + "2,ada," + pounds).is(200, "accepted=1");
      }
      bid("ada", "k" + pounds, "{'amount':%s00,'kind':'max'}".formatted(pounds)).is(201);
      bids("", BIDS + "1,ada,2000").is(200, "refused/0/code=edited_meanwhile");
    }
    assertThat(bids("", BIDS + "1,ada,1500").is(200, "accepted=0").text())
        .contains("cut, and is now 1200.00 GBP");
    bids("?edits=replace", BIDS + "1,ada,1500").is(200, "accepted=1");
  }

  @Test
  void noAmountFromBeforeACutComesBackThoughEditsAreReplaced() {
    publish();
    bids("", BIDS + "1,ada,1500").is(200, "accepted=1");
    bid("ada", "k1", "{'amount':200000,'kind':'max'}").is(201);
    cutAda();
    bid("ada", "k2", "{'amount':90000,'kind':'max'}").is(201);
    bids("?edits=replace", BIDS + "1,ada,1200\n1,ada,1400").is(200, "accepted=2");
    bids("?edits=replace", BIDS + "1,ada,1500\n1,ada,2000").is(200, "accepted=0");
  }

  @Test
  void anAmountEnteredByHandBeforeTheOneThatWasCutDoesNotComeBack() {
    publish();
    post(LOT + "/bids", admin, "{'bidder':'ada','amount':150000,'source':'commission'}").is(201);
    post(LOT + "/bids", admin, "{'bidder':'ada','amount':200000,'source':'commission'}").is(201);
    cutAda();
    bids("", BIDS + "1,ada,1500").is(200, "accepted=0", "refused/0/code=edited_meanwhile");
  }

  @Test
  void cutsPutRowsInDoubtUntilTheClientBidsAsMuchAgain() {
    publish();
    bid("ada", "k1", "{'amount':200000,'kind':'max'}").is(201);
    put(SALE + "/bidders/ada", admin, "{'limit':55000}").is(200);
    bids("", BIDS + "1,ben,600").is(200, "accepted=1");
    put(SALE + "/bidders/ada", admin, "{'clear_limit':true}").is(200);
    bids("?edits=replace", BIDS + "1,ada,1500").is(200, "accepted=1");
    bid("ada", "k2", "{'amount':200000,'kind':'max'}").is(201);
    cutAda();
    bid("ada", "k3", "{'amount':120000,'kind':'max'}").is(201);
    bids("", BIDS + "1,ada,3000").is(200, "accepted=0", "refused/0/code=edited_meanwhile");
    bids("?edits=replace", BIDS + "1,ada,3000").is(200, "accepted=1");
    bids("", BIDS + "1,ada,4000").is(200, "accepted=1");
  }

  private void cutAda() {
    put(SALE + "/bidders/ada", admin, "{'limit':70000}").is(200);
    bids("", BIDS + "1,ben,1000").is(200, "accepted=1");
    put(SALE + "/bidders/ada", admin, "{'clear_limit':true}").is(200);
  }

  @Test
  void anEditDoesNotPassToATwinFarDownALongFile() {
    clearCodes();
    String jugs =
        IntStream.range(3, 400).mapToObj("%s,Jug,5,,\n"::formatted).collect(Collectors.joining());
    String file =
        "Lot,Title,Opening,Reserve,Description\n%s,Chair,100,500,Oak\n"
            + jugs
            + "%s,Chair,100,500,Pine";
    lots("", file.formatted(1, 400)).is(200);
    ledger.pass(5_000);
    post(LOT + "/reserve", admin, "{'reserve':12000}").is(200);
    lots("", file.formatted(400, 1)).is(422, "errors/0/cell=D400");
    lots("?same_goods=true", file.formatted(1, 400).replace("Oak", "Elm")).is(200, "kept_edits=1");
  }

  @Test
  void aSecondBarCounts() {
    String map = "?map=On%20Stop:Barred";
    bidders(map, "Bidder,On Stop\nben,yes").is(200, "updated=1");
    put(BEN, admin, "{'status':'approved'}").is(200);
    bidders(map, "Bidder,On Stop\nben,yes").is(200, "unchanged=1", "kept_edits=1");
    bidders(map, "Bidder,On Stop\nben,no").is(200, "unchanged=1");
    bidders(map, "Bidder,On Stop\nben,yes").is(200, "updated=1");
    bidders(map, "Bidder,On Stop\nben,no").is(200, "unchanged=1");
    get(BEN, admin).is(200, "status=declined");
  }

  @Test
  void aFirstListDoesNotReplaceWhatWasTypedAndItsDryRunNamesEveryChange() {
    put(SALE + "/bidders/cy", admin, "{'name':'Cy Lee','email':'c@example.com','consignor':'V2'}")
        .is(201);
    String file = "Bidder,Name,Email,Consignor\ncy,Cy Li,old@example.com,V9";
    bidders("", file).is(422, "errors/0/cell=B2", "errors/1/cell=C2", "errors/2/cell=D2");
    bidders("?edits=replace&dry_run=true", file)
        .is(200, "changes/0/to=Cy Li", "changes/1/field=email", "changes/2/from=V2");
    lots("?dry_run=true", "Lot,Title,Opening,Description\n1,Vase,100,Blue")
        .is(200, "changes/0/field=description", "changes/0/to=Blue");
  }

  @Test
  void anOldListDoesNotRestoreAnErasedName() {
    String file = "Bidder,Name,Email\nben,Ben,b@example.com";
    bidders("", file).is(200);
    post("/v1/bidders/ben/erase", admin, "").is(200);
    ledger.pass(5_000);
    bidders("", file).is(200, "unchanged=1", "kept_edits=2");
    get(BEN, admin).is(200, "name=null", "email=null");
  }

  @Test
  void norDoesItGiveThatNameToAnotherSale() {
    put("/v1/bidders/ben", admin, "{'status':'barred'}");
    post("/v1/bidders/ben/erase", admin, "").is(200);
    ledger.pass(5_000);
    String other = "/v1/sales/other";
    put(other, admin, TERMS.formatted("")).is(201);
    String file = "Bidder,Name,Email\nben,Ben,b@example.com\ncy,Cy,";
    post(other + "/bidders/import", admin, file).is(200, "created=2", "still_erased=1");
    get(other + "/bidders/ben", admin).is(200, "name=null", "email=null", "house_status=barred");
    get(other + "/bidders/cy", admin).is(200, "name=Cy");
    assertThat(ledger.stored()).doesNotContain("b@example.com");
    put(other + "/bidders/ben", admin, "{'name':'Ben'}").is(200, "name=Ben");
  }

  @Test
  void aBarredBidderIsNotAmongThoseWhoCanBid() {
    put("/v1/bidders/ben", admin, "{'status':'barred'}");
    ledger.pass(5_000);
    bidders("", "Bidder\nada\nben").is(200, "approved=1");
  }

  @Test
  void aNameOfOnlySpacesIsRefused() {
    publish();
    for (String name : List.of("  ", "\u00a0\u200b")) {
      String body = "{'name':'" + name + "'}";
      put(SALE + "/my/registration", bidder("cy"), body).is(400, "code=invalid");
      put(BEN, admin, body).is(400, "code=invalid");
    }
    put(SALE + "/my/registration", bidder("cy"), "{'name':'Cy Lee'}").is(201);
  }

  @Test
  void aFileOfBidsDoesNotRaiseALoweredMaximum() {
    publish();
    bids("", BIDS + "1,ada,2000").is(200, "accepted=1");
    post(LOT + "/maximum", admin, "{'bidder':'ada','amount':60000}").is(200);
    for (String amount : new String[] {"2000", "1500"}) {
      bids("", BIDS + "1,ada," + amount).is(200, "accepted=0", "refused/0/code=edited_meanwhile");
    }
    get(SALE + "/book", admin).is(200, "book/0/maximum=60000");
    bids("?edits=replace", BIDS + "1,ada,1500").is(200, "accepted=1");
    bids("", BIDS + "1,ada,2000").is(200, "refused/0/code=edited_meanwhile");
  }

  @Test
  void norOneThatWasEnteredByHand() {
    publish();
    post(LOT + "/bids", admin, "{'bidder':'ada','amount':200000,'source':'commission'}").is(201);
    post(LOT + "/maximum", admin, "{'bidder':'ada','amount':60000}").is(200);
    bids("", BIDS + "1,ada,2000").is(200, "refused/0/code=edited_meanwhile");
  }

  @Test
  void rowsFollowAStrikeToTheReofferButTheStruckBidDoesNot() {
    publish();
    bids("", BIDS + "1,ada,4000").is(200, "accepted=1");
    post(LOT + "/reoffer", admin, "{'carry_bids':true,'strike':[2]}").is(200);
    bids("", BIDS + "1,ada,4000\n1,ben,200")
        .is(200, "accepted=1", "refused/0/row=2", "refused/0/code=edited_meanwhile");
    bids("", BIDS + "1,ada,400").is(200, "accepted=1");
    get(SALE + "/lots/1-R/entry", admin).is(200, "leader=ada");
  }

  @Test
  void aLowerRowIsToldFromARepeat() {
    publish();
    bids("", BIDS + "1,ada,4000").is(200);
    bids("", BIDS + "1,ada,4000").is(200, "refused/0/detail=the client has this bid already");
    assertThat(bids("", BIDS + "1,ada,400").is(200).text()).contains("4000.00 GBP still stands");
  }

  @Test
  void aDryRunChecksAClientWhomOnlyTheHouseKnows() {
    publish();
    put("/v1/bidders/V1", admin, "{'status':'approved'}");
    ledger.pass(5_000);
    bids("?dry_run=true", BIDS + "1,V1,200\n2,V1,200")
        .is(200, "accepted=1", "refused/0/code=own_lot");
    get(SALE + "/bidders/V1", admin).is(404);
  }

  @Test
  void aBidIsNotPlacedOnATwinOfItsLotOrClient() {
    lots("", "Lot,Title,Opening\n1.1,Spanners,100\n1.10,Lathe,100").is(200);
    put(SALE + "/bidders/7", admin, "{}").is(201);
    put(SALE + "/bidders/007", admin, "{}").is(201);
    publish();
    bids("", BIDS + "1.1,ada,200").is(422, "errors/0/cell=A2");
    bids("", BIDS + "2,7,200").is(422, "errors/0/cell=B2");
    bids("", BIDS + "'1.1,'7,200").is(200, "accepted=1");
    bids("", BIDS + "1.1,ben,300\n1.10,ben,300").is(200, "accepted=2");
  }

  @Test
  void aBidderOrSellerIsKnownWithoutTheirPlusOrZeros() {
    bidders("", "Bidder,Name,Status\n+447700900123,Bo,declined\n042,Cy,").is(200);
    bidders("", "Bidder,Name\n447700900123,Bo").is(200, "created=0");
    bidders("", "Bidder\n447700900123").is(422, "errors/0/cell=A2");
    lots("", "Lot,Title,Opening,Consignor\n3,Rug,5,42").is(422, "errors/0/cell=D2");
  }

  @Test
  void aSellersCodeIsTheSameWithoutItsZeros() {
    bidders("", "Bidder,Consignor\nben,042\nada,7").is(200);
    lots("", "Lot,Title,Opening,Consignor\n3,Rug,5,42\n4,Mat,5,007").is(200);
    publish();
    bids("", BIDS + "3,ben,200\n4,ada,200\n3,ada,200")
        .is(200, "accepted=1", "refused/0/code=own_lot", "refused/1/code=own_lot");
  }

  @Test
  void aLaterBidderWhoseIdALotHasRespeltIsItsSeller() {
    lots("", "Lot,Title,Opening,Consignor\n3,Rug,5,42").is(200);
    bidders("", "Bidder\n042").is(200);
    publish();
    bids("", BIDS + "3,042,200").is(200, "accepted=0", "refused/0/code=own_lot");
  }

  @Test
  void aBiddersNumberMayBeAPaddle() {
    bidders("", "Bidder,Paddle\n7,8\n8,7").is(200);
    publish();
    String file = "Lot,Bidder #,Amount\n1,7,200";
    bids("", file).is(422, "questions/0/name=Bidder #");
    for (String sign : List.of("№", "#:", "(#)", "_#", " #")) {
      bids("", file.replace("#", sign)).is(422);
    }
    for (String heading : List.of("# Bidder", "#Bidder", "Bidder (No)", "Bidder (Nr)")) {
      bids("", file.replace("Bidder #", heading)).is(422);
    }
    bids("?map=Bidder%20%23:Paddle", file).is(200, "accepted=1");
    get(LOT + "/entry", admin).is(200, "leader=8");
    bids("?map=Bidder%20%23:Bidder", file.replace("1,7", "2,7")).is(200, "accepted=1");
  }

  @Test
  void amountsAreForWhatTheirHeadingSays() {
    String chairs = "Lot,Title,Quantity,Opening (%s)\n3,Chairs,12,20";
    lots("", chairs.formatted("each")).is(422, "questions/0/name=Quantity");
    lots("?map=Quantity:Quantity", chairs.formatted("per lot")).is(422, "errors/0/cell=C2");
    lots("?map=Quantity:Quantity", chairs.formatted("each")).is(200);
    publish();
    String bid = "Lot,Bidder,Max Bid (%s)\n%s,ada,600";
    bids("", bid.formatted("total for the lot", 3)).is(422, "errors/0/cell=C2");
    bids("", bid.formatted("each", 1)).is(422, "errors/0/cell=C2");
    bids("", bid.formatted("each", 3)).is(200, "accepted=1");
    bids("", bid.formatted("per lot", 1)).is(200, "accepted=1");
  }
}
