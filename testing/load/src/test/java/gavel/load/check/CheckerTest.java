package gavel.load.check;

import static gavel.load.check.SampleRun.answer;
import static gavel.load.check.SampleRun.problem;
import static gavel.load.check.SampleRun.request;
import static gavel.load.trace.Violation.Promise.HONEST_REFUSAL;
import static gavel.load.trace.Violation.Promise.ONE_CLOSE;
import static gavel.load.trace.Violation.Promise.ONE_SETTLEMENT;
import static gavel.load.trace.Violation.Promise.ORDER;
import static gavel.load.trace.Violation.Promise.RECEIPTS;
import static gavel.load.trace.Violation.Promise.RIGHT_ANSWERS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Answer;
import gavel.load.check.FinalState.Booking;
import gavel.load.check.FinalState.Event;
import gavel.load.check.FinalState.Settlement;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Request.Purpose;
import gavel.load.trace.State;
import gavel.load.trace.Trace.Notice;
import gavel.load.trace.Trace.Sighting;
import gavel.load.trace.Violation.Promise;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plants one violation at a time in a faultless run, and expects the checker to name it. */
class CheckerTest {
  private final SampleRun run = new SampleRun();

  private void assertCaught(Promise promise, String words) {
    assertThat(run.violations())
        .anySatisfy(
            found -> {
              assertThat(found.promise()).isEqualTo(promise);
              assertThat(found.detail()).contains(words);
            });
  }

  @Test
  void passesAFaultlessRun() {
    String receipt = run.firstAnswer(0).body();
    String onStream = "{\"type\":\"receipt\"," + receipt.substring(1);
    var requests = run.bids.getFirst().requests();
    requests.add(
        request(
            Purpose.COPY,
            problem(503, "outcome_unknown"),
            new Attempt(0, 0, 1, false, 1, 1, 201, "receipt", onStream)));
    requests.add(request(Purpose.REUSE, problem(422, "key_reused")));
    run.retries.put(0, new Answer(201, receipt));
    run.place(1, 50_000, false, problem(503, "no_quorum"));
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void passesTimeGivenBackAfterAnOutage() {
    run.history.set(5, SampleRun.close(6_001, 6, 6_000));
    run.history.remove(4);
    run.bids.remove(4);
    run.finalState = new State(6, "sold", 30_000, 30_100, 3, true, 6_000);
    run.sightings.set(2, new Sighting(0, run.finalState, 6_010_000));
    run.show(5, "open", 30_000, 6_000, 4_000);
    run.notices.clear();
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void passesALotOfARecoveredCluster() {
    run.token += 7L << 32;
    createAndPass((7L << 32) + 1);
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void catchesANewLotThatSkippedAVersion() {
    run.token += 7L << 32;
    createAndPass((7L << 32) + 2);
    assertCaught(RIGHT_ANSWERS, "should be at version");
  }

  @Test
  void catchesANewLotInAnEpochThatItsOwnerIsNotIn() {
    createAndPass((7L << 32) + 1);
    assertCaught(RIGHT_ANSWERS, "should be at version");
  }

  /** Replaces the run by one whose lot begins at this version, and gets no bid. */
  private void createAndPass(long version) {
    List.of(run.bids, run.history, run.sightings, run.notices, run.bookings).forEach(List::clear);
    run.history.add(new Event("lot_created", 0, "", "", 10_000, false, "", version, 0, 2_700));
    run.history.add(new Event(Event.CLOSED, 2_701, "", "", 0, false, "", version + 1, 0, 2_700));
    run.show(version, "open", 0, 2_700, 100);
    run.finalState = new State(version + 1, "passed", 0, 10_000, 0, true, 2_700);
    run.settlement = new Settlement("s1", true, "", 0, 0, 0, 0);
    run.bookings.add(new Booking("s1", SampleRun.SALE, "1", "", 0));
  }

  @Test
  void catchesALostReceipt() {
    run.history.remove(1);
    assertCaught(RECEIPTS, "k1 is not in the history");
  }

  @Test
  void catchesARetryThatGetsOtherBytes() {
    String other = run.firstAnswer(0).body().replace("r-k0", "r-other");
    run.bids.getFirst().requests().add(request(Purpose.COPY, answer(201, "receipt", other)));
    assertCaught(RECEIPTS, "and then");
  }

  @Test
  void catchesAKeyForgottenAfterTheClose() {
    run.retries.put(0, new Answer(409, "{\"code\":\"closed\"}"));
    assertCaught(RECEIPTS, "and then");
  }

  @Test
  void catchesAReusedKeyThatIsNotRefused() {
    run.bids.getFirst().requests().add(request(Purpose.REUSE, run.firstAnswer(0)));
    assertCaught(RECEIPTS, "another amount");
  }

  @Test
  void catchesAKeyThatIsDecidedTwice() {
    run.history.add(3, run.history.get(2));
    assertCaught(RECEIPTS, "one key twice");
  }

  @Test
  void catchesAReceiptThatDisagreesWithTheHistory() {
    String wrong = run.firstAnswer(1).body().replace("outbid", "leading");
    run.bids.get(1).requests().set(0, request(Purpose.FIRST, answer(201, "receipt", wrong)));
    assertCaught(RECEIPTS, "but the history says");
  }

  @Test
  void catchesABidThatNobodySent() {
    run.history.add(new Event(Event.REFUSED, 3_100, "b1", "k99", 1, false, "closed", 5, 0, 3_000));
    assertCaught(RECEIPTS, "nobody sent");
  }

  @Test
  void catchesOneVersionWithTwoClocks() {
    run.show(3, "open", 15_100, 2_900, 220);
    assertCaught(ORDER, "shown as both");
  }

  @Test
  void catchesAPriceThatWentBack() {
    run.show(4, "open", 10_000, 3_000, 2_600);
    assertCaught(ORDER, "its history says");
  }

  @Test
  void catchesAVersionThatWasShownAndThenLost() {
    run.show(6, "open", 31_000, 3_400, 2_900);
    assertCaught(ORDER, "never reached");
  }

  @Test
  void catchesASecondClose() {
    run.history.add(SampleRun.close(3_500, 6, 3_000));
    assertCaught(ONE_CLOSE, "closed twice");
  }

  @Test
  void catchesALotThatNeverCloses() {
    run.history.removeLast();
    assertCaught(ONE_CLOSE, "never closed; its end is 3000 ms into the run");
  }

  @Test
  void catchesABidAcceptedAfterTheClose() {
    run.accept(1, 50_000, false, 3_003, 6, 50_000, 3_503, "leading");
    assertCaught(ONE_CLOSE, "after its end");
  }

  @Test
  void catchesABidAcceptedAtTheVeryEnd() {
    run.history.removeLast();
    run.accept(1, 50_000, false, 3_000, 5, 50_000, 3_500, "leading");
    assertCaught(ONE_CLOSE, "after its end");
  }

  @Test
  void catchesATimerThatIgnoresAnExtension() {
    run.history.set(4, SampleRun.close(2_700, 5, 3_000));
    run.history.removeLast();
    assertCaught(ONE_CLOSE, "closed before its end");
  }

  @Test
  void catchesAnOwnerWhoseClockRunsAhead() {
    run.sightings.add(new Sighting(0, run.finalState, 2_600_000));
    assertCaught(ONE_CLOSE, "shown closed before its end");
  }

  @Test
  void catchesAMissingSettlement() {
    run.settlement = null;
    assertCaught(ONE_SETTLEMENT, "no settlement");
  }

  @Test
  void catchesASettlementThatNeverFinishes() {
    run.settlement = new Settlement("s1", false, "b2", 30_000, 7_350, 1_470, 38_820);
    assertCaught(ONE_SETTLEMENT, "instead of");
  }

  @Test
  void catchesAWrongSum() {
    run.settlement = new Settlement("s1", true, "b2", 30_000, 7_350, 1_471, 38_821);
    assertCaught(ONE_SETTLEMENT, "instead of");
  }

  @Test
  void catchesASecondBooking() {
    run.bookings.add(new Booking("s2", SampleRun.SALE, "1", "b2", 38_820));
    assertCaught(ONE_SETTLEMENT, "was booked as");
  }

  @Test
  void catchesASettlementThatWasNeverBooked() {
    run.bookings.clear();
    assertCaught(ONE_SETTLEMENT, "was booked as");
  }

  @Test
  void catchesANoQuorumThatWasRecorded() {
    run.bids.get(1).requests().set(0, request(Purpose.FIRST, problem(503, "no_quorum")));
    assertCaught(HONEST_REFUSAL, "left no record");
  }

  @Test
  void catchesAnErrorPage() {
    run.bids.get(1).requests().set(0, request(Purpose.FIRST, problem(0, "error_page")));
    assertCaught(HONEST_REFUSAL, "error page");
  }

  @Test
  void allowsAnUnknownOutcomeToBeRecorded() {
    run.bids.get(1).requests().set(0, request(Purpose.FIRST, problem(503, "outcome_unknown")));
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void catchesAnOwnerThatForgotTheLeadersMaximum() {
    run.history.subList(1, 6).clear();
    run.bids.subList(1, 5).clear();
    run.accept(1, 15_000, false, 200, 3, 15_000, 2_700, "leading");
    assertCaught(RIGHT_ANSWERS, "price 15100");
  }

  @Test
  void catchesAGoodBidThatWasRefused() {
    run.history.subList(2, 6).clear();
    run.bids.subList(2, 5).clear();
    run.refuse(3, 15_200, 300, "too_low", 3, 2_700);
    assertCaught(RIGHT_ANSWERS, "with a receipt");
  }

  @Test
  void catchesAReadFromAnOldDisk() {
    run.finalState = new State(3, "open", 15_100, 15_200, 2, true, 2_700);
    assertCaught(RIGHT_ANSWERS, "but reads");
  }

  @Test
  void catchesALeaderWhoIsToldTheyAreOutbid() {
    run.notices.add(new Notice("outbid", 0, 0, 3, 210_000));
    assertCaught(RIGHT_ANSWERS, "then led by b0");
  }

  @Test
  void catchesAnOutbidBidderWhoIsToldTheyLead() {
    run.notices.add(new Notice("leading", 1, 0, 3, 210_000));
    assertCaught(RIGHT_ANSWERS, "then led by b0");
  }

  @Test
  void catchesALoserWhoIsToldTheyWon() {
    run.notices.add(new Notice("won", 0, 0, 5, 3_010_000));
    assertCaught(RIGHT_ANSWERS, "went to b2");
  }
}
