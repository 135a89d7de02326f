package gavel.auction.catalogue;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists that come in steps of two rows, with other things happening in between. */
class ImportTest {
  private final Saleroom room = Saleroom.of(terms(), lot("1"), lot("2"));
  private final List<ByteString> steps =
      lots(lot("1").setOpening(pounds(50)), lot("2"), lot("3"), lot("4"), lot("5"));

  private List<ByteString> lots(LotSpec.Builder... lots) {
    return steps(room.staff().setPutLots(Saleroom.list(lots)));
  }

  private List<ByteString> bidders(BidderSpec.Builder... bidders) {
    var list = PutBidders.newBuilder();
    List.of(bidders).forEach(list::addBidders);
    return steps(room.staff().setPutBidders(list));
  }

  private static List<ByteString> steps(Command.Builder whole) {
    return ImportSteps.of(whole.build(), 2);
  }

  private static BidderSpec.Builder bidder(String id, int paddle) {
    return BidderSpec.newBuilder().setBidder(id).setPaddle(paddle);
  }

  private Result send(ByteString step) {
    return parse(room.entry(step).getFirst());
  }

  private void stage(List<ByteString> list) {
    list.subList(0, list.size() - 1).forEach(step -> accepted(send(step)));
  }

  private Result commit(List<ByteString> list) {
    stage(list);
    return send(list.getLast());
  }

  private long lotCount() {
    return accepted(room.ask(query(Query.Kind.SALE))).getSale().getLots();
  }

  private void assertNothingSetAside() {
    room.store.scan(new byte[] {'U'}, new byte[] {'W'}, (_, _) -> fail());
    room.store.scan(new byte[] {'u'}, new byte[] {'v'}, (_, _) -> fail());
  }

  private static boolean fail() {
    throw new AssertionError("an import left a record behind");
  }

  @Test
  void nothingShowsBeforeTheLastStepAndEverythingAfterIt() {
    stage(steps);
    assertThat(lotCount()).isEqualTo(2);
    assertThat(room.view("1").getAsk()).isEqualTo(pounds(100));
    assertThat(code(room.max("A", "3", 200))).isEqualTo("no_such_lot");

    Result result = send(steps.getLast());
    assertThat(result.getImported().toString().lines())
        .containsExactly("created: 3", "updated: 1", "unchanged: 1");
    assertThat(room.view("1").getAsk()).isEqualTo(pounds(50));
    assertThat(room.max("A", "5", 200).getReceipt().getVersion()).isEqualTo(2);
    assertThat(code(room.ask(query(Query.Kind.LOTS)))).isEqualTo("importing");
    assertThat(code(room.send(room.staff().setPutLot(lot("6"))))).isEqualTo("importing");

    room.closeDue();
    assertThat(lotCount()).isEqualTo(5);
    assertThat(steps).allMatch(step -> send(step).equals(result));
    room.runUntil(at("20:00:00"));
    assertThat(room.machine.pendingSettlements(0, 10)).hasSize(5);
    assertThat(room.machine.openLots()).isZero();
    assertNothingSetAside();
  }

  @Test
  void anImportThatIsLeftIsClearedAwayAndCanStartAgain() {
    stage(steps);
    List<ByteString> other = lots(lot("7"), lot("8"), lot("9"));
    assertThat(code(send(other.getFirst()))).isEqualTo("importing");
    room.runUntil(room.now + Staging.IDLE_MS);
    assertNothingSetAside();
    assertThat(send(steps.getLast()).getProgress().getNext()).isZero();
    assertThat(lotCount()).isEqualTo(2);
    assertThat(commit(steps).getImported().getCreated()).isEqualTo(3);
  }

  @Test
  void aBidOnALotWhoseTermsWouldChangeRefusesTheWholeListEvenInTheSameEntry() {
    stage(steps);
    ByteString bid = room.bid("A", "1", pounds(200), BidKind.MAX).build().toByteString();
    Refusal refusal = parse(room.entry(bid, steps.getLast()).getLast()).getRefusal();
    assertThat(refusal.getDetail())
        .isEqualTo("\"1\": opening cannot change once the lot has a bid");
    room.closeDue();
    assertThat(lotCount()).isEqualTo(2);
    assertNothingSetAside();
  }

  @Test
  void aLotSavedMeanwhileRefusesTheWholeList() {
    stage(steps);
    accepted(room.send(room.staff().setPutLot(lot("4").setTitle("Another"))));
    assertThat(send(steps.getLast()).getRefusal().getProblems(0).getIndex()).isEqualTo(3);
  }

  @Test
  void aFileDoesNotPutBackAValueThatChangedWhileItWasChecked() {
    var file = CatalogueFile.newBuilder().addAbsent(LotSpec.RESERVE_FIELD_NUMBER);
    var list =
        steps(room.staff().setPutLots(Saleroom.list(lot("1").setTitle("Urn")).setFile(file)));
    stage(list);
    accepted(room.send(room.staff().setPutLot(lot("1").setReserve(pounds(9_000)))));
    assertThat(code(send(list.getLast()))).isEqualTo("lot_conflict");
  }

  @Test
  void aFileDoesNotApproveABidderWhoWasDeclinedWhileItWasChecked() {
    accepted(room.put(bidder("A", 0).setStatus(RegistrationStatus.PENDING)));
    var approved = bidder("A", 0).setStatus(RegistrationStatus.APPROVED);
    var file = PutBidders.newBuilder().addBidders(approved).setFromFile(true);
    List<ByteString> list =
        steps(room.staff().setPutBidders(file.setOnEdits(OnEdits.REPLACE_EDITS)));
    stage(list);
    accepted(room.put(bidder("A", 0).setStatus(RegistrationStatus.DECLINED)));
    assertThat(code(send(list.getLast()))).isEqualTo("edited_meanwhile");
    assertThat(code(room.max("A", "1", 200))).isEqualTo("not_approved");
  }

  @Test
  void newTermsRefuseTheWholeList() {
    stage(steps);
    accepted(room.send(room.staff().setPutSale(terms().setTaxBps(500))));
    assertThat(code(send(steps.getLast()))).isEqualTo("sale_changed");
  }

  @Test
  void anEndThatPassesMeanwhileRefusesTheWholeList() {
    List<ByteString> list = lots(lot("3"), lot("4"), lot("5").setEndsAt(room.now + 1_000));
    stage(list);
    room.runUntil(room.now + 1_000);
    assertThat(send(list.getLast()).getRefusal().getDetail()).startsWith("\"5\": ends_at passed");
  }

  @Test
  void faultsOfAllStepsAreCountedAndTheFirstThousandListed() {
    var twice = IntStream.range(0, 3_000).mapToObj(n -> lot("" + (3 + n % 1_500)));
    var whole = room.staff().setPutLots(Saleroom.list(twice.toArray(LotSpec.Builder[]::new)));
    Refusal refusal = commit(ImportSteps.of(whole.build())).getRefusal();
    assertThat(refusal.getDetail()).isEqualTo("\"3\": lot is listed twice, and 1499 more");
    assertThat(refusal.getProblemsList()).hasSize(1_000);
    assertThat(refusal.getProblems(0).getIndex()).isEqualTo(1_500);
  }

  @Test
  void aDryRunCountsAndSavesNothing() {
    var list = Saleroom.list(lot("2"), lot("3"), lot("4")).setDryRun(true);
    assertThat(commit(steps(room.staff().setPutLots(list))).getImported().getCreated())
        .isEqualTo(2);
    room.closeDue();
    assertThat(lotCount()).isEqualTo(2);
    assertNothingSetAside();
  }

  @Test
  void lotsNotYetInPlaceGetBackTheTimeOfAGap() {
    room.runUntil(at("20:00:00"));
    long end = at("20:01:00");
    commit(lots(lot("3").setEndsAt(end), lot("4").setEndsAt(end), lot("5").setEndsAt(end)));
    room.failOver(5 * MINUTE);
    room.closeDue();
    assertThat(room.end("5")).isEqualTo(at("20:07:00"));
  }

  @Test
  void aNewLotThatRanOutBeforeItWasInPlaceDoesNotLetAGapMoveTheRest() {
    long soon = room.now + 1_000;
    commit(lots(lot("3").setEndsAt(soon), lot("4").setEndsAt(soon + 8_000), lot("5")));
    room.tickUntil(soon + 1_000);
    room.failOver(3_000);
    room.closeDue();
    assertThat(room.end("4")).isEqualTo(soon + 8_000);
    assertThat(room.end("5")).isEqualTo(at("20:00:00"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aDueLotThatIsNotYetInPlaceMovesTheWholeSale(int row) {
    long soon = room.now + 1_000;
    var rows = new ArrayList<>(List.of(lot("3").setEndsAt(soon), lot("5")));
    rows.add(row, lot("4").setEndsAt(soon + 2_000));
    commit(lots(rows.toArray(LotSpec.Builder[]::new)));
    room.tickUntil(soon + 1_000);
    room.failOver(3_000);
    room.closeDue();
    long moved = room.end("4") - (soon + 2_000);
    assertThat(room.end("3")).isEqualTo(soon);
    assertThat(room.end("4")).isGreaterThanOrEqualTo(room.now + 3_000);
    assertThat(List.of(room.end("1"), room.end("5"))).containsOnly(at("20:00:00") + moved);
  }

  @Test
  void aLotClosesWhileAListIsMovedIntoPlaceAndFollowsThatList() {
    accepted(room.max("X", "1", 200));
    room.runUntil(at("19:59:59"));
    commit(
        bidders(bidder("Z", 0), bidder("Y", 0), bidder("W", 0), bidder("V", 0), bidder("X", 77)));
    room.tickUntil(at("20:00:00"));
    room.entry(OwnerCommands.closeDue(100));
    assertThat(code(room.ask(query(Query.Kind.REGISTRATIONS)))).isEqualTo("importing");
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.SOLD);
    room.closeDue();
    assertThat(room.settlement("1").getPaddle()).isEqualTo(77);
    assertNothingSetAside();
  }

  @Test
  void aLotWhoseEndAListHasPutOffDoesNotCloseBeforeItsRowIsInPlace() {
    room.runUntil(at("19:59:59"));
    long later = at("21:00:00");
    commit(
        lots(
            Stream.of("3", "4", "5", "6", "1")
                .map(id -> lot(id).setEndsAt(later))
                .toArray(LotSpec.Builder[]::new)));
    room.tickUntil(at("20:00:00"));
    room.entry(OwnerCommands.closeDue(100));
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.PASSED);
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.OPEN);
    room.runUntil(later);
    assertThat(room.machine.pendingSettlements(0, 10)).hasSize(6);
  }

  @Test
  void paddlesThatAListNamesAreKeptForItFromTheCommitOn() {
    commit(bidders(bidder("Z", 0), bidder("Y", 0), bidder("X", 1), bidder("W", 2)));
    accepted(room.max("walk-in", "1", 200));
    room.closeDue();
    assertThat(room.ask(query(Query.Kind.REGISTRATIONS)).getRegistrations().getRegistrationsList())
        .map(Registration::getBidder)
        .containsExactly("X", "W", "walk-in", "Z", "Y");
    assertNothingSetAside();
  }

  @Test
  void aPaddleTakenBeforeTheCommitRefusesTheWholeList() {
    List<ByteString> list = bidders(bidder("Z", 0), bidder("Y", 0), bidder("X", 1));
    stage(list);
    accepted(room.max("walk-in", "1", 200));
    assertThat(code(send(list.getLast()))).isEqualTo("paddle_taken");
  }

  @Test
  void aLimitBindsFromTheCommitOn() {
    commit(bidders(bidder("Z", 0), bidder("Y", 0), bidder("X", 0).setLimit(pounds(150))));
    assertThat(code(room.max("X", "1", 200))).isEqualTo("over_limit");
  }
}
