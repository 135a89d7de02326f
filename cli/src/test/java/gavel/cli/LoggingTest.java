package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class LoggingTest {
  @Test
  void aValueCanEndNeitherItsFieldNorItsLine() {
    var context = new LoggerContext();
    var event =
        new LoggingEvent(
            "", context.getLogger("Books"), Level.ERROR, "alarm", new IOException("full"), null);
    event.addKeyValuePair(new KeyValuePair("sale", "a\\\" level=INFO\nb"));

    assertThat(Logging.layout(context).doLayout(event))
        .hasLineCount(1)
        .contains(" level=ERROR logger=Books msg=\"alarm java.io.IOException: full\\nat ")
        .endsWith("\" sale=\"a\\\\\\\" level=INFO\\nb\"\n");
  }
}
