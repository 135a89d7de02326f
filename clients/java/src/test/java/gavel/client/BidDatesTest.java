package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class BidDatesTest {
  private static final long HOUR = 3_600_000;
  private static final long SERVER_TIME = 100 * HOUR;

  private final HttpClient http = HttpClient.newHttpClient();
  private final BidDates dates = new BidDates(http, List.of());
  private final Moment now = Moment.now();

  private Moment shifted(long wall, long steady) {
    return new Moment(now.wall() + wall, now.steady() + steady, now.process());
  }

  private boolean hear(Moment question, Moment answer, long time) {
    return dates.hear(question, answer, "{\"server_time\":\"" + Instant.ofEpochMilli(time) + "\"}");
  }

  private void hear(Moment at, long time) {
    hear(at, at, time);
  }

  /** An answer that came so long ago from a server whose time is now {@link #SERVER_TIME}. */
  private boolean hearOverLink(long ago, long out, long back) {
    long asked = -ago - back - out;
    return hear(shifted(asked, asked), shifted(-ago, -ago), SERVER_TIME - ago - back);
  }

  private long lateness() {
    return Long.parseLong(dates.headers(now).get("Made-At")) - SERVER_TIME;
  }

  private void assertHasOnlyAnAgeOfAnHour(Moment made) {
    var headers = dates.headers(made);
    assertThat(headers).containsOnlyKeys("Made-Ago");
    assertThat(Long.valueOf(headers.get("Made-Ago"))).isBetween(HOUR, 2 * HOUR);
  }

  private void assertWasMadeAnHourAgo(Moment made) {
    var headers = dates.headers(made);
    assertThat(headers.get("Made-Ago")).asLong().isBetween(HOUR, 2 * HOUR);
    assertThat(headers).containsEntry("Made-At", "" + (SERVER_TIME - HOUR - HOUR / BidDates.DRIFT));
  }

  @Test
  @Tag("known-limit")
  void aBidHasNoDateUntilTheTimeIsHeard() {
    assertHasOnlyAnAgeOfAnHour(shifted(-HOUR, -HOUR));
  }

  @Test
  void aBidThatFollowsAnAnswerAboutItsSaleIsDatedNoEarlier() {
    hearOverLink(0, 0, 200);
    dates.sales.add("/v1/sales/s/lots/1", shifted(-5, -5), SERVER_TIME - 5);
    dates.sales.add("/v1/sales/s", shifted(-1, -1), SERVER_TIME - 50);
    dates.sales.add("/v1/sales/s", shifted(1, 1), SERVER_TIME + 50);
    assertThat(dates.headers("s", now)).isEqualTo(Map.of("Made-At", "" + (SERVER_TIME - 1)));
    assertThat(dates.headers("t", now)).containsEntry("Made-At", "" + (SERVER_TIME - 200));
  }

  @Test
  void aSlowAnswerAboutItsSaleDoesNotBackdateABid() {
    hearOverLink(0, 10, 10);
    dates.sales.add("/v1/sales/s/lots/2", now, SERVER_TIME - 4000);
    assertThat(dates.headers("s", now)).containsEntry("Made-At", "" + (SERVER_TIME - 10));
  }

  /** Pins a limit: a bid is refused so soon after a change that its client was never shown. */
  @Test
  @Tag("known-limit")
  void aBidIsStillDatedEarlyByTheTimesWayBack() {
    hearOverLink(0, 0, 200);
    assertThat(lateness()).isEqualTo(-200);
  }

  @Test
  void aDateAllowsForDrift() {
    hearOverLink(HOUR, 0, 0);
    assertThat(lateness()).isEqualTo(-360);
  }

  @Test
  void aQuestionThatWasHeldUpDatesNoBidLate() {
    hearOverLink(0, 1500, 0);
    assertThat(lateness()).isZero();
  }

  @Test
  void aSlowAnswerDatesNoBidLateAndGivesWayToAQuickOne() {
    assertThat(hearOverLink(1000, 1500, 1500)).isFalse();
    assertThat(lateness()).isEqualTo(-1501);
    assertThat(hearOverLink(0, 10, 10)).isTrue();
    assertThat(lateness()).isEqualTo(-10);
  }

  @Test
  void theAnswerThatANewProcessIsSlowToReadIsAskedForAgain() {
    assertThat(hearOverLink(0, 1, 100)).isFalse();
  }

  @Test
  void aSlowAnswerDoesNotSpoilAQuickOne() {
    hearOverLink(1000, 10, 10);
    assertThat(hearOverLink(0, 1500, 1500)).isTrue();
    assertThat(lateness()).isEqualTo(-11);
  }

  @Test
  void aServerWhoseTimeWentBackIsFollowed() {
    hear(shifted(-1000, -1000), SERVER_TIME + 5000);
    hearOverLink(0, 10, 10);
    assertThat(lateness()).isEqualTo(-10);
  }

  @Test
  void anAnswerThatMayHaveWaitedThroughASleepOrAStopDatesNoBid() {
    assertThat(hear(shifted(-HOUR, 0), now, SERVER_TIME - HOUR)).isFalse();
    assertThat(hearOverLink(0, 0, HOUR)).isFalse();
    assertThat(dates.headers(now)).doesNotContainKey("Made-At");
  }

  @Test
  void settingTheClockChangesNoAgeOrDate() {
    hear(now, SERVER_TIME);
    assertWasMadeAnHourAgo(shifted(9 * HOUR, -HOUR));
    assertWasMadeAnHourAgo(shifted(-9 * HOUR, -HOUR));
  }

  @Test
  void aBidFromBeforeASleepKeepsItsDate() {
    Moment asleep = shifted(-HOUR, 0);
    hear(asleep, SERVER_TIME - HOUR);
    hear(now, SERVER_TIME);
    assertThat(dates.headers(asleep)).containsEntry("Made-At", "" + (SERVER_TIME - HOUR));
  }

  @Test
  void aTimeHeardBeforeASleepDatesNoLaterBid() {
    hear(shifted(-HOUR, 0), SERVER_TIME);
    assertThat(dates.headers(now)).doesNotContainKey("Made-At");
  }

  @Test
  void anEarlierProcessesBidIsAgedByTheWallClock() {
    hear(now, SERVER_TIME);
    assertWasMadeAnHourAgo(new Moment(now.wall() - HOUR, now.steady(), now.process() + 1));
  }
}
