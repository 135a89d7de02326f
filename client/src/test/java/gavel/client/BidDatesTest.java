package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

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
