package gavel.load.check;

import static gavel.load.check.SampleRun.answer;
import static gavel.load.check.SampleRun.problem;
import static gavel.load.check.SampleRun.request;
import static gavel.load.check.SampleRun.timed;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.check.FinalState.Event;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Request.Purpose;
import gavel.load.trace.State;
import gavel.load.trace.Violation;
import gavel.load.trace.Violation.Promise;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The sample's lot ends at 3,000 ms. Each test retells how its last bid came to be refused. */
class InTimeCheckTest {
  private static final int LATE_BID = 4;

  private final SampleRun run = new SampleRun();

  private static Attempt closed(long sent, long ended) {
    return timed(problem(409, "closed"), sent, ended);
  }

  private static Attempt closed(long sent, long received, long ended) {
    String body = "{\"code\":\"closed\",\"received_at\":\"%s\"}";
    return timed(
        answer(409, "closed", body.replace("%s", Instant.ofEpochMilli(received).toString())),
        sent,
        ended);
  }

  private static Attempt shed(long sent, long ended) {
    return timed(problem(503, "overloaded"), sent, ended);
  }

  private static Attempt lost(long sent, long ended) {
    return timed(answer(0, "disconnected", ""), sent, ended);
  }

  private void assertExcused(Excuse excuse, Attempt... attempts) {
    assertAllowed(attempts);
    assertThat(run.verdict().excused()).isEqualTo(Map.of(excuse.toString(), 1));
  }

  private void retell(int bid, Attempt... attempts) {
    run.bids.get(bid).requests().set(0, request(Purpose.FIRST, attempts));
  }

  private void assertCaught(Attempt... attempts) {
    retell(LATE_BID, attempts);
    assertThat(run.violations()).extracting(Violation::promise).containsExactly(Promise.IN_TIME);
  }

  private void assertAllowed(Attempt... attempts) {
    retell(LATE_BID, attempts);
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void judgesByWhenTheGatewayReadTheBid() {
    assertCaught(closed(2_850, 2_900, 3_020));
    assertAllowed(closed(2_850, 2_901, 3_020));
  }

  @Test
  void excusesABidThatLayUnreadOnlyIfThatWasBrief() {
    assertExcused(Excuse.SHORT_DELAY, closed(2_450, 3_000, 3_020));
    assertThat(run.verdict().lateRefusals()).isOne();
    assertCaught(closed(2_000, 3_000, 3_020));
  }

  @Test
  void catchesABidThatNoGatewayWouldTakeThoughItsBidderKeptTrying() {
    assertCaught(lost(100, 101), lost(600, 601), lost(1_500, 3_400), closed(3_500, 3_500, 3_520));
    assertExcused(Excuse.FAILED_GATEWAY, lost(1_500, 3_400), closed(3_500, 3_500, 3_520));
  }

  @Test
  void excusesNoBidThatWasMadeLate() {
    assertAllowed(closed(2_950, 3_000, 3_020));
    assertThat(run.verdict().excused()).isEmpty();
  }

  @Test
  void judgesByTheWritingIfTheRefusalDoesNotSay() {
    assertCaught(closed(2_850, 3_020));
    assertAllowed(closed(2_901, 3_020));
    assertThat(run.verdict().lateRefusals()).isZero();
  }

  @Test
  void allowsForAWorkerThatWroteLate() {
    String body = closed(0, 0).body();
    var late =
        new Attempt(2_000_000, 2_950_000, 0, true, 3_020_000, 3_020_000, 409, "closed", body);
    assertCaught(late);
    run.longestPass = 900_000;
    assertExcused(Excuse.SHORT_DELAY, late);
  }

  @Test
  void doesNotTrustAReadingFromBeforeTheBidWasSent() {
    assertAllowed(closed(2_990, 0, 3_020));
  }

  @Test
  void catchesSheddingThatDidNotMoveTheEnd() {
    assertCaught(shed(2_700, 2_800), closed(3_000, 3_000, 3_020));
  }

  @Test
  void catchesA503ThatTheGatewayWasSlowToSend() {
    run.anySpeed = true;
    assertCaught(shed(100, 2_800), closed(3_000, 3_000, 3_020));
  }

  @Test
  void allowsA503ThatMayHaveLainUnreadOnlyAtAnySpeed() {
    var unread =
        new Attempt(100_000, 100_000, 0, true, 900_000, 2_800_000, 503, "overloaded", "{}");
    assertCaught(unread, closed(3_000, 3_000, 3_020));
    run.anySpeed = true;
    assertAllowed(unread, closed(3_000, 3_000, 3_020));
  }

  @Test
  void allowsA503ThatMayHaveBeenReadLate() {
    assertAllowed(shed(2_700, 2_950), closed(3_000, 3_000, 3_020));
    assertThat(run.verdict().lateRefusals()).isOne();
  }

  @Test
  void allowsABidderWhoDawdlesToBeLate() {
    assertCaught(shed(1_800, 1_900), closed(3_000, 3_000, 3_020));
    assertExcused(Excuse.SLOW_RETRY, shed(1_800, 1_900), closed(3_900, 3_900, 3_920));
  }

  @Test
  void catchesARetryThatWaitedUnreadUntilTheEnd() {
    assertCaught(shed(800, 900), closed(1_000, 3_000, 3_020));
  }

  @Test
  void allowsABidThatWasRateLimitedOrNeverAnswered() {
    var limited = timed(problem(429, "rate_limited"), 2_000, 2_001);
    assertExcused(Excuse.RATE_LIMIT, limited, closed(3_000, 3_020));
    assertAllowed(lost(2_700, 2_800), closed(3_000, 3_020));
  }

  @Test
  void allowsForAServerWhoseClockIsAhead() {
    for (int bid = 0; bid < LATE_BID; bid++) {
      Attempt was = run.firstAnswer(bid);
      retell(bid, timed(was, was.sent() / 1000 - 200, was.ended() / 1000 - 200));
    }
    assertAllowed(closed(2_750, 2_820));
    assertCaught(closed(2_650, 2_820));
  }

  @Test
  void allowsForAClockThatJumpedAhead() {
    assertAllowed(closed(2_700, 2_702));
  }

  @Test
  void takesNoNumberOfGapsAsAnExcuse() {
    endAfterShortGaps(2);
    assertCaught(closed(8_850, 8_850, 9_020));
    endAfterShortGaps(3);
    assertCaught(closed(8_850, 8_850, 9_020));
  }

  private void endAfterShortGaps(int gaps) {
    long version = 4L + gaps;
    run.history.set(
        4, new Event(Event.REFUSED, 9_000, "b0", "k4", 40_000, false, "closed", version, 0, 9_000));
    run.history.set(5, SampleRun.close(9_002, version + 1, 9_000));
    run.finalState = new State(version + 1, "sold", 30_000, 30_100, 3, true, 9_000);
    run.sightings.clear();
    run.notices.clear();
  }

  @Test
  void requiresTheSameTimeOfReadingInEveryCopy() {
    assertAllowed(closed(2_990, 3_000, 3_020), closed(3_100, 3_000, 3_102));
    retell(LATE_BID, closed(2_990, 3_000, 3_020), closed(3_100, 3_101, 3_102));
    assertThat(run.violations()).singleElement().asString().startsWith("promise 1");
  }

  @Test
  void allowsACloseThatWaitsForABidThatWasInTime() {
    run.history.removeLast();
    run.accept(2, 50_000, true, 2_990, 4, 30_000, 3_000, "leading");
    run.history.add(SampleRun.close(5_500, 5, 3_000));
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void catchesAnyOtherStampThatGoesBack() {
    run.history.subList(4, 6).clear();
    run.bids.removeLast();
    run.accept(2, 50_000, true, 2_400, 4, 30_000, 3_000, "leading");
    run.history.add(SampleRun.close(3_002, 5, 3_000));
    assertThat(run.violations()).singleElement().asString().contains("back in time");
  }
}
