package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ends that files give a sale with groups, withdrawn lots and re-offers. */
class TimetableApiTest extends ApiFixture {
  private static final String DRAFT_SALE = SALE + "-draft";
  private static final String HEADER = "Lot,Title,Opening,Closing Group\n";
  private static final String THREE = HEADER + "1,a,5,\n2,b,5,\n3,c,5,\n";
  private static final String FIRST = "?first_close=2030-07-01T19:00Z&gap=1m";
  private static final String PUT_OFF = "?first_close=2030-07-08T19:00Z";

  private static final String TIMED =
      """
      Lot,Title,Opening,Ends At
      1,a,5,2030-07-08T19:00Z
      2,b,5,2030-07-08T19:01Z
      3,c,5,2030-07-08T19:02Z
      """;

  @BeforeEach
  void createSale() {
    put(SALE, admin, "{'title':'T','currency':'GBP'}").is(201);
  }

  private Reply lots(String query, String file) {
    return post(SALE + "/catalogue" + query, admin, file);
  }

  @Test
  void aFileOfOnlyNewLotsDoesNotRunIntoLaterOnes() {
    lots(FIRST, THREE).is(200);
    String added = HEADER + "1A,d,5,\n1B,e,5,\n";
    String from = "?first_close=2030-07-01T19:00:20Z&gap=";
    assertThat(lots(from + "1m", added).is(422).text()).contains("would not come before");
    lots(from + "20s", added).is(200, "created=2");
  }

  private List<String> ends() {
    return ends(SALE);
  }

  /** Each open lot with the day and time at which it ends. */
  private List<String> ends(String sale) {
    return get(sale + "/lots", admin)
        .json()
        .get("lots")
        .valueStream()
        .filter(lot -> lot.get("status").asString().equals("open"))
        .map(
            lot -> lot.get("lot").asString() + " " + lot.get("ends_at").asString().substring(9, 16))
        .toList();
  }

  @Test
  void aGroupEndsTogetherHoweverItIsMoved() {
    String file = HEADER + "1,a,5,Pair\n2,b,5,\n3,c,5,Pair\n4,d,5,\n";
    lots(FIRST, file).is(200);
    assertThat(ends()).containsExactly("1 1T19:00", "2 1T19:01", "3 1T19:00", "4 1T19:03");
    lots(FIRST, file).is(200, "unchanged=4");
    lots("", file + "5,e,5,Pair\n6,f,5,").is(200, "unchanged=4");
    assertThat(ends()).contains("5 1T19:00", "6 1T19:04");
    lots(PUT_OFF, file).is(200);
    assertThat(ends()).contains("1 8T19:00", "2 8T19:01", "3 8T19:00", "4 8T19:03");
    lots("?gap=2m", file).is(200);
    assertThat(ends()).contains("1 8T19:00", "2 8T19:02", "3 8T19:00", "4 8T19:06");
  }

  @Test
  void aGroupStaysWithTheReofferOfItsFirstLot() {
    String file = HEADER + "1,a,5,Pair\n2,b,5,Pair\n3,c,5,\n";
    lots(FIRST, file).is(200);
    post(LOT + "/reoffer", admin, "{'reason':'slip'}").is(200);
    lots(FIRST, file).is(200, "unchanged=3");
    lots(PUT_OFF, file).is(200);
    assertThat(ends()).containsExactly("1-R 8T19:00", "2 8T19:00", "3 8T19:02");
  }

  @Test
  void newLotsBeforeAGroupsLaterMemberCloseBeforeTheLotAfterIt() {
    String file = HEADER + "10,a,5,Pair\n20,b,5,\n30,c,5,Pair\n40,d,5,\n";
    lots(FIRST, file).is(200);
    lots("", file + "25,e,5,\n26,f,5,\n27,g,5,").is(200);
    assertThat(ends()).contains("26 1T19:02", "27 1T19:02", "40 1T19:03");
  }

  @Test
  void aNewLotDoesNotFollowTheLastOfAGroupAheadOfItsTurn() {
    String file = HEADER + "1,a,5,Pair\n2,b,5,\n3,c,5,\n4,d,5,Pair\n";
    lots(FIRST, file).is(200);
    post(LOT + "/withdraw", admin, "{}").is(200);
    lots("", file + "5,e,5,").is(200);
    assertThat(ends()).containsExactly("2 1T19:01", "3 1T19:02", "4 1T19:00", "5 1T19:03");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3"})
  void theSameOptionsLeaveAGroupThatStaffHaveParted(String lot) {
    String file = HEADER + "1,a,5,\n2,b,5,Pair\n3,b,5,Pair\n";
    lots(FIRST, file).is(200);
    String moved =
        "{'title':'b','opening':500,'closing_group':'Pair','ends_at':'2030-07-01T20:00:00Z'}";
    put(SALE + "/lots/" + lot, admin, moved).is(200);
    lots(FIRST, file).is(200, "unchanged=3");
  }

  @Test
  void theSameOptionsKeepAMovedEndThoughARowIsInserted() {
    lots(FIRST, THREE).is(200);
    put(SALE + "/lots/2", admin, "{'title':'b','opening':500,'ends_at':'2030-07-01T20:00:00Z'}")
        .is(200);
    lots(FIRST, THREE + "1A,d,5,").is(200, "kept_edits=1");
    assertThat(ends()).containsExactly("1 1T19:00", "1A 1T19:01", "2 1T20:00", "3 1T19:03");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"''|''", "?gap=1m|''", "''|1,a,5,Pair", "''|4A,f,5,Pair"})
  void aShortFilesNewLotDoesNotFollowOneThatIsAheadOfItsTurn(String options, String otherRow) {
    lots(FIRST, HEADER + "1,a,5,Pair\n2,b,5,\n3,c,5,\n4,d,5,Pair\n").is(200);
    String file = HEADER + "5,e,5,\n4,d,5,Pair\n" + otherRow;
    Reply refused = lots(options, file).is(422, "errors/0/row=2", "errors/1=");
    assertThat(refused.json().at("/errors/0").toString()).contains("after that of lot \\\"3");
    lots("", file + "\n3,c,5,").is(200);
    assertThat(get(SALE + "/lots/5", admin).json().get("ends_at").asString())
        .isGreaterThan(get(SALE + "/lots/3", admin).json().get("ends_at").asString());
  }

  @Test
  void aShortFilesNewLotFollowsItsRowWhereEachLotHasItsOwnTime() {
    lots("", TIMED.replace("19:01", "23:00")).is(200);
    lots("", HEADER + "3,c,5,\n4,d,5,").is(200);
    assertThat(ends()).contains("4 8T19:02");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "101,d,5,\n"})
  void aNewLotOfAPartThatClosesBeforeTheSalesFirstLotNeedsATime(String otherRow) {
    lots(PUT_OFF, THREE).is(200);
    needsATimeForLot103("2030-07-01", otherRow, "3");
  }

  @Test
  void soDoesOneOfAPartThatClosesBetweenTwoOthers() {
    lots(FIRST, THREE).is(200);
    lots(PUT_OFF, HEADER + "4,g,5,").is(200);
    needsATimeForLot103("2030-07-04", "", "4");
  }

  @Test
  void evenOnceTheFirstLotIsMoved() {
    lots(PUT_OFF, THREE).is(200);
    put(LOT, admin, "{'title':'a','opening':500,'ends_at':'2030-07-08T19:00:10Z'}").is(200);
    needsATimeForLot103("2030-07-01", "", "3");
  }

  private void needsATimeForLot103(String day, String otherRow, String later) {
    String timed = "Lot,Title,Opening,Ends At\n%s,d,5," + day + "T10:0%sZ\n";
    lots("", timed.formatted(101, 0) + "102,e,5," + day + "T10:01Z").is(200);
    assertThat(lots("", HEADER + otherRow + "102,e,5,\n103,f,5,").is(422, "errors/1=").text())
        .contains("after that of lot \\\"" + later, "or give a time");
    lots("", timed.formatted(103, 2)).is(200, "created=1");
  }

  @Test
  void aNewLotDoesNotFollowAMovedOneThatHadItsOwnTime() {
    createDraft();
    draftLots(FIRST, "Lot,Title,Opening,Ends At\n1,a,5,\n2,b,5,\n3,c,5,\n4,d,5,2030-07-01T19:30Z")
        .is(200);
    addAfterMovingLotFourEarly().is(422, "errors/0/row=3");
  }

  @Test
  void aNewLotDoesNotFollowAMovedOneWhoseOwnTimeWasReplaced() {
    createDraft();
    draftLots("", TIMED + "4,d,5,2030-07-08T19:03Z").is(200);
    draftLots(FIRST, THREE + "4,d,5,").is(200);
    addAfterMovingLotFourEarly().is(422, "errors/0/row=3");
  }

  @Test
  void aNewLotDoesNotFollowAMovedOneThatNeverHadItsOwnTime() {
    createDraft();
    draftLots(FIRST, THREE + "4,d,5,").is(200);
    addAfterMovingLotFourEarly().is(422, "errors/0/row=3");
  }

  private Reply addAfterMovingLotFourEarly() {
    put(
            DRAFT_SALE + "/lots/4",
            admin,
            "{'title':'d','opening':500,'ends_at':'2030-07-01T18:00:00Z'}")
        .is(200);
    return draftLots("", HEADER + "4,d,5,\n5,e,5,");
  }

  private void createDraft() {
    put(DRAFT_SALE, admin, "{'title':'T','currency':'GBP','visibility':'draft'}").is(201);
  }

  private Reply draftLots(String query, String file) {
    return post(DRAFT_SALE + "/catalogue" + query, admin, file);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "?gap=1m|1 1A 1B|2",
        FIRST + "|1 1A|2",
        "?gap=1m|1 1A 2|3",
        "?gap=1m|1 1A 1B 3|2",
        "?gap=5m|1 2|3"
      })
  void aGapTakesNoLotPastALaterOneThatTheFileLeavesOut(String options, String ids, String passed) {
    lots(FIRST, THREE).is(200);
    String file = HEADER + ids.replace(" ", ",a,5,\n") + ",a,5,\n";
    assertThat(lots(options, file).is(422, "errors/1=").text())
        .contains("before that of lot \\\"" + passed);
    assertThat(ends()).containsExactly("1 1T19:00", "2 1T19:01", "3 1T19:02");
  }

  @Test
  void itMayFitLotsInBeforeThatOneOrMoveItToo() {
    lots(FIRST, THREE).is(200);
    lots("?gap=20s", HEADER + "2,b,5,\n2A,d,5,\n2B,e,5,").is(200, "created=2");
    lots("?gap=1m", THREE + "2A,d,5,\n2B,e,5,\n2C,f,5,").is(200, "created=1");
    assertThat(ends()).endsWith("2C 1T19:04", "3 1T19:05");
  }

  @Test
  void aPartThatOverlapsTheNextCanBeImportedAgain() {
    lots(FIRST, THREE).is(200);
    lots("?first_close=2030-07-01T19:01Z&gap=1m", HEADER + "101,d,5,").is(200);
    lots(FIRST, THREE).is(200, "unchanged=3");
  }

  @Test
  void aFileWithNoGapOfItsOwnKeepsTheSales() {
    lots(FIRST.replace("1m", "5m"), THREE).is(200);
    lots("?gap=9m&dry_run=true", THREE).is(200);
    lots("", HEADER + "3,c,5,\n4,d,5,").is(200);
    lots(PUT_OFF, HEADER + "5,e,5,\n6,f,5,").is(200);
    assertThat(ends()).endsWith("4 1T19:15", "5 8T19:00", "6 8T19:05");
  }

  @Test
  void aDryRunShowsWhenNewLotsWouldClose() {
    lots(FIRST, THREE).is(200);
    Reply checked = lots("?dry_run=true", THREE + "4,d,5,\n1A,e,5,").is(200, "changes/0=");
    assertThat(checked.json().get("preview").valueStream())
        .filteredOn(line -> line.get("about").asString().equals("closes"))
        .map(line -> line.get("row") + " " + line.get("text").asString())
        .containsExactly("6 lot 1A, 1 July 2030 19:00:30 UTC", "5 lot 4, 1 July 2030 19:03:00 UTC");
  }

  @Test
  void aShortFilesNewLotDoesNotFollowAGroupPastLotsWithTheirOwnTimes() {
    String file =
        """
        Lot,Title,Opening,Closing Group,Ends At
        1,a,5,Pair,2030-07-01T19:00Z
        2,b,5,,2030-07-01T19:01Z
        3,c,5,,2030-07-01T19:02Z
        4,d,5,Pair,2030-07-01T19:00Z
        """;
    lots("", file).is(200);
    needsRowOf("3", "4,d,5,Pair\n", "5");
  }

  @Test
  void norPastThoseOfAnEarlierShortFile() {
    lots(FIRST, HEADER + "1,a,5,Set\n2,b,5,Set\n3,c,5,Set\n4,d,5,").is(200);
    lots("", HEADER + "2,b,5,Set\n2A,c,5,\n2B,c,5,").is(200);
    needsRowOf("2B", "3,c,5,Set\n", "3A");
  }

  private void needsRowOf(String skipped, String row, String added) {
    String rows = row + added + ",e,5,";
    Reply refused = lots("", HEADER + rows).is(422);
    assertThat(refused.json().at("/errors/0").toString()).contains("of lot \\\"" + skipped);
    lots("", HEADER + skipped + ",c,5,\n" + rows).is(200);
    assertThat(get(SALE + "/lots/" + added, admin).json().get("ends_at").asString())
        .isGreaterThan(get(SALE + "/lots/" + skipped, admin).json().get("ends_at").asString());
  }

  @Test
  void aFirstCloseMayPutALaterPartOfTheSaleFirst() {
    lots(PUT_OFF, THREE).is(200);
    lots(FIRST, "Lot,Title,Opening,Ends At\n4,d,5,2030-07-01T18:00Z\n5,e,5,").is(200);
    assertThat(ends()).contains("5 1T19:01");
  }

  @Test
  void aPublishedLotDoesNotJoinAGroupThatEndsSooner() {
    lots(FIRST, THREE).is(200);
    lots("", HEADER + "1,a,5,Pair\n2,b,5,Pair").is(422, "errors/0/cell=D3", "errors/1=");
  }

  @ParameterizedTest
  @ValueSource(strings = {FIRST, "?first_close=2030-07-01T19:00Z"})
  void theSameOptionsUndoNoEndThatWasGivenByHand(String options) {
    lots(FIRST, THREE).is(200);
    put(LOT, admin, "{'title':'a','opening':500,'ends_at':'2030-07-01T20:00:00Z'}").is(200);
    lots(options, THREE).is(200, "unchanged=3", "kept_edits=1");
    assertThat(ends()).containsExactly("1 1T20:00", "2 1T19:01", "3 1T19:02");
  }

  @Test
  void anExportIsReadBackWhateverHasBecomeOfItsLots() {
    lots(FIRST, THREE).is(200);
    post(LOT + "/withdraw", admin, "{'reason':'kept'}").is(200);
    post(SALE + "/lots/2/reoffer", admin, "{'carry_bids':true}").is(200);
    post(SALE + "/pause", admin, "").is(200);
    ledger.pass(60_000);
    post(SALE + "/resume", admin, "").is(200);
    send("POST", SALE + "/catalogue", admin, get(SALE + "/results.csv", admin).text())
        .is(200, "unchanged=4");
    lots(PUT_OFF, THREE).is(200);
    List<String> ends = ends();
    send("POST", SALE + "/catalogue", admin, get(SALE + "/results.csv", admin).text())
        .is(200, "unchanged=4");
    lots(PUT_OFF, THREE).is(200, "unchanged=3", "kept_edits=");
    assertThat(ends()).isEqualTo(ends);
  }

  @Test
  void aNewLotDoesNotCloseBeforeLotsThatTheFileLeavesOut() {
    lots(FIRST, THREE).is(200);
    lots("", HEADER + "1,a,5,\n4,d,5,").is(422, "errors/0/row=3");
    lots("", HEADER + "2,b,5,\n3,c,5,\n4,d,5,").is(200);
    assertThat(ends()).endsWith("3 1T19:02", "4 1T19:03");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3"})
  void aWithdrawnLotKeepsATurnThatMovesWithTheOthers(String lot) {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/" + lot + "/withdraw", admin, "{'reason':'kept'}").is(200);
    lots(PUT_OFF, THREE).is(200, "updated=2");
    lots(PUT_OFF, THREE).is(200, "unchanged=3");
    lots("?gap=2m", THREE).is(200);
    lots("", THREE + "4,d,5,").is(200, "unchanged=3");
    assertThat(ends()).hasSize(3).isSubsetOf("1 8T19:00", "2 8T19:02", "3 8T19:04", "4 8T19:06");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "3"})
  void theReofferOfTheFirstOrLastLotIsNotLeftBehind(String lot) {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/" + lot + "/reoffer", admin, "{}").is(200);
    lots(PUT_OFF, THREE.replaceAll("(?m)^" + lot + ",.*\n", "")).is(422, "errors/0/row=3");
    lots(PUT_OFF, THREE).is(200);
  }

  @ParameterizedTest
  @CsvSource({"2,6," + PUT_OFF, "3,3-R,?gap=10m", "3,2A,?gap=10m"})
  void norIsOneThatHasANewNumberOrThatAWiderGapPasses(String lot, String id, String options) {
    String all = THREE + (id.equals("2A") ? "4,d,5,\n" : "");
    lots(FIRST, all).is(200);
    post(SALE + "/lots/" + lot + "/reoffer", admin, "{'new_lot':'" + id + "'}").is(200);
    lots(options, all.replaceAll("(?m)^" + lot + ",.*\n", "")).is(422);
    lots(options, all).is(200);
  }

  @Test
  void aWholeFileIsNotAskedForARowThatItHas() {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/1/reoffer", admin, "{'new_lot':'9'}").is(200);
    lots("?gap=10m", THREE).is(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3"})
  void rowsWithTheirOwnTimesLeaveNoReofferBehind(String lot) {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/" + lot + "/reoffer", admin, "{}").is(200);
    lots("", TIMED.replaceAll("(?m)^" + lot + ",.*\n", "")).is(422);
    lots("", TIMED).is(200);
    assertThat(ends()).hasSize(3).allMatch(end -> end.contains(" 8T"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesANeighbourThatIsVoidOrWasPutOffAlreadyHideOne(boolean isVoid) {
    lots(FIRST, THREE).is(200);
    if (isVoid) {
      post(SALE + "/lots/2/reoffer", admin, "{}").is(200);
    } else {
      lots("", TIMED.replaceAll("(?m)^[13],.*\n", "")).is(200);
    }
    post(SALE + "/lots/3/reoffer", admin, "{}").is(200);
    lots("", TIMED.replaceAll("(?m)^3,.*\n", "")).is(422);
    lots("", TIMED).is(200);
    assertThat(ends()).hasSize(3).allMatch(end -> end.contains(" 8T"));
  }

  @Test
  void aWithdrawnLotIsOfferedAgainOnTheDayToWhichItsSaleWasPutOff() {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/2/withdraw", admin, "{}").is(200);
    lots("", TIMED).is(200);
    post(SALE + "/lots/2/reoffer", admin, "{}").is(200);
    assertThat(ends())
        .filteredOn(end -> end.startsWith("2-R"))
        .singleElement()
        .asString()
        .contains(" 8T");
  }

  @ParameterizedTest
  @CsvSource({"1,first", "2,first", "1,gap", "2,gap", "1,own", "2,own"})
  void aChainOfReoffersHasOneTurnWhicheverOfItsLotsAFileNames(String lot, String how) {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/" + lot + "/reoffer", admin, "{}").is(200);
    post(SALE + "/lots/" + lot + "-R/reoffer", admin, "{}").is(200);
    int day = 1;
    for (String suffix : List.of("-R", "", "-R-R", "", "-R", "-R-R", "-R")) {
      day++;
      for (int twice = 0; twice < 2; twice++) {
        putOff(how, day, lot, lot + suffix);
        assertThat(ends())
            .map(end -> end.replace("-R-R", ""))
            .containsExactly("1 " + day + "T19:00", "2 " + day + "T19:01", "3 " + day + "T19:02");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "gap", "own"})
  void itKeepsThatTurnWhileItsLastLotIsWithdrawn(String how) {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/1/reoffer", admin, "{}").is(200);
    post(SALE + "/lots/1-R/withdraw", admin, "{}").is(200);
    putOff(how, 2, "1", "1-R");
    putOff(how, 3, "1", "1");
    post(SALE + "/lots/1-R/reoffer", admin, "{}").is(200);
    assertThat(ends()).containsExactly("1-R-R 3T19:00", "2 3T19:01", "3 3T19:02");
    putOff(how, 4, "1", "1");
    assertThat(ends()).containsExactly("1-R-R 4T19:00", "2 4T19:01", "3 4T19:02");
  }

  @Test
  void aReofferThatWasPutOffByHandKeepsItsDistanceUntilAGapSpacesTheLotsAfresh() {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/2/reoffer", admin, "{}").is(200);
    endByHand("2-R", "1T20:00");
    putOff("gap", 1, "2", "2");
    putOff("first", 2, "2", "2");
    assertThat(ends()).containsExactly("1 2T19:00", "2-R 2T20:00", "3 2T19:02");
    putOff("gap", 3, "2", "2");
    assertThat(ends()).containsExactly("1 3T19:00", "2-R 3T19:01", "3 3T19:02");
  }

  @Test
  void aSaleThatWasPutOffByHandIsNotPutOffAgainByAFileThatAgrees() {
    lots(FIRST, THREE).is(200);
    post(LOT + "/reoffer", admin, "{}").is(200);
    List<String> moved = List.of("1-R 8T19:00", "2 8T19:01", "3 8T19:02");
    moved.forEach(it -> endByHand(it.split(" ", 0)[0], it.split(" ", 0)[1]));
    lots(PUT_OFF, THREE).is(422, "errors/0/row=2");
    lots("", TIMED.replace("8T19:00", "9T19:00")).is(422, "errors/0/row=2");
    lots("", TIMED).is(200);
    lots(PUT_OFF, THREE).is(200);
    assertThat(ends()).isEqualTo(moved);
  }

  @Test
  void anEndThatWasCorrectedByHandDoesNotReturnToItsLotsReoffer() {
    String sale = "/v1/sales/draft";
    put(sale, admin, "{'title':'T','currency':'GBP','visibility':'draft'}").is(201);
    String mistyped = TIMED.replace("08T19:01", "20T19:01");
    post(sale + "/catalogue", admin, mistyped).is(200);
    String end = "2030-07-08T19:01:00.000Z";
    put(sale + "/lots/2", admin, "{'title':'b','opening':500,'ends_at':'" + end + "'}").is(200);
    put(sale, admin, "{'title':'T','currency':'GBP','visibility':'public'}").is(200);
    post(sale + "/lots/2/reoffer", admin, "{}").is(200);
    post(sale + "/catalogue", admin, mistyped).is(200, "kept_edits=1");
    post(sale + "/catalogue", admin, mistyped.replace("20T", "21T")).is(422, "errors/0/cell=D3");
    get(sale + "/lots/2-R", admin).is(200, "ends_at=" + end);
  }

  private void endByHand(String lot, String dayAndTime) {
    String entry =
        "{'title':'%c','opening':500,'ends_at':'2030-07-0%s:00Z'}"
            .formatted(lot.charAt(0) - '1' + 'a', dayAndTime);
    put(SALE + "/lots/" + lot, admin, entry).is(200);
  }

  /** Moves the three lots to a day in July, with one of them under another id. */
  private void putOff(String how, int day, String lot, String id) {
    String first = PUT_OFF.replace("8T", day + "T") + (how.equals("gap") ? "&gap=1m" : "");
    String file = how.equals("own") ? TIMED.replace("8T", day + "T") : THREE;
    lots(how.equals("own") ? "" : first, file.replace("\n" + lot + ",", "\n" + id + ",")).is(200);
  }

  @Test
  void oneLotCanBeMovedPastAReofferAndItsNeighbours() {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/2/reoffer", admin, "{}").is(200);
    lots("", TIMED.replaceAll("(?m)^[23],.*\n", "")).is(200, "updated=1");
  }

  @Test
  void aWiderGapDoesNotPassAReofferWhoseNumberComesFirst() {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/3/reoffer", admin, "{'new_lot':'0'}").is(200);
    lots("?gap=10m", THREE.replace("3,c,5,\n", "")).is(422);
  }

  @Test
  void aReofferIsFoundBehindThousandsOfLots() {
    var file = new StringBuilder(HEADER);
    for (int lot = 1; lot < 2_500; lot++) {
      file.append(lot).append(",a,5,\n");
    }
    lots(FIRST, file + "2500,a,5,").is(200);
    post(SALE + "/lots/2500/reoffer", admin, "{'new_lot':'0'}").is(200);
    lots("?gap=2m&dry_run=true", file.toString()).is(422);
    lots("?gap=2m", file + "2500,a,5,").is(200);
  }

  @Test
  void aFileForPartOfASaleLeavesTheOtherPartsReoffers() {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/2/reoffer", admin, "{}").is(200);
    lots(PUT_OFF, THREE.replaceAll("(?m)^[12],.*\n", "")).is(200, "updated=1");
  }

  @Test
  void aReofferIsPutOffWithItsVoidLotOrByItsOwnRow() {
    lots(FIRST, THREE).is(200);
    post(SALE + "/lots/2/reoffer", admin, "{'carry_bids':true}").is(200);
    lots(PUT_OFF, THREE.replace("2,b,5,\n", "")).is(422, "errors/0/row=3");
    lots(PUT_OFF + "&dry_run=true", THREE).is(200, "changes/1/id=2-R", "changes/1/row=3");
    lots(PUT_OFF, THREE).is(200, "rows=3");
    assertThat(ends()).containsExactly("1 8T19:00", "2-R 8T19:01", "3 8T19:02");
    lots(PUT_OFF, THREE).is(200, "unchanged=3");

    String later = "?first_close=2030-07-09T19:00Z";
    lots(later + "&dry_run=true", THREE + "2-R,b,5,").is(200, "changes/1/row=5", "changes/3=");
    lots(later, THREE + "2-R,b,5,").is(200, "rows=4");
    assertThat(ends()).containsExactly("1 9T19:00", "2-R 9T19:01", "3 9T19:02");
  }
}
