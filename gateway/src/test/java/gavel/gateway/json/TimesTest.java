package gavel.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class TimesTest {
  private static final DateTimeFormatter JDK =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  @Property
  void timesAreWrittenAsTheJdkWouldAndReadBack(
      @ForAll @LongRange(min = 946_684_800_000L, max = 32_503_679_999_999L) long millis) {
    assertThat(Times.format(millis)).isEqualTo(JDK.format(Instant.ofEpochMilli(millis)));
    assertThat(Times.parse("at", Times.format(millis), null)).isEqualTo(millis);
  }
}
