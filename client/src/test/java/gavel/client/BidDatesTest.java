package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpClient;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BidDatesTest {
  private static final long HOUR = 3_600_000;
  private static final long SERVER_TIME = 100 * HOUR;

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  private final BidDates dates = new BidDates(http, List.of());
  private final Moment now = Moment.now();

  private Moment shifted(long wall, long steady) {
    return new Moment(now.wall() + wall, now.steady() + steady, now.process());
  }

  private void hear(Moment question, long time) {
    dates.hear(question, "{\"server_time\":\"" + Instant.ofEpochMilli(time) + "\"}");
  }

  private void assertHasOnlyAnAgeOfAnHour(Moment made) {
    var headers = dates.headers(made);
    assertThat(headers).containsOnlyKeys("Made-Ago");
    assertThat(Long.valueOf(headers.get("Made-Ago"))).isBetween(HOUR, 2 * HOUR);
  }

  @Test
  void aBidHasNoDateUntilTheTimeIsHeard() {
    assertHasOnlyAnAgeOfAnHour(shifted(-HOUR, -HOUR));
  }

  @Test
  void aDateIsByTheQuickestAnswerAndAllowsForDrift() {
    hear(shifted(-HOUR, -HOUR), SERVER_TIME);
    hear(shifted(-HOUR, -HOUR), SERVER_TIME + 5000);
    assertThat(dates.headers(now)).containsEntry("Made-At", "" + (SERVER_TIME + HOUR + 360));
  }

  /** Expected to fail: a slow answer dates bids late by its way out, and is kept. */
  @Test
  void aTimeHeardOverASlowLinkStillDatesABidLate() {
    long eachWay = 1500;
    hear(shifted(-2 * eachWay, -2 * eachWay), SERVER_TIME - eachWay);
    long date = Long.parseLong(dates.headers(now).get("Made-At"));
    assertThatThrownBy(() -> assertThat(date).isLessThan(SERVER_TIME + 100))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void settingTheClockChangesNoAge() {
    hear(now, SERVER_TIME);
    assertHasOnlyAnAgeOfAnHour(shifted(9 * HOUR, -HOUR));
    assertHasOnlyAnAgeOfAnHour(shifted(-9 * HOUR, -HOUR));
  }

  @Test
  void aTimeHeardBeforeASleepDatesNoLaterBid() {
    hear(shifted(-HOUR, 0), SERVER_TIME);
    assertThat(dates.headers(now)).doesNotContainKey("Made-At");
  }

  @Test
  void anEarlierProcessesBidIsAgedByTheWallClock() {
    hear(now, SERVER_TIME);
    assertHasOnlyAnAgeOfAnHour(new Moment(now.wall() - HOUR, now.steady(), now.process() + 1));
  }
}
