package gavel.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import gavel.storage.LedgerProcess;
import org.slf4j.LoggerFactory;

/** Logs one logfmt line for each event, stack trace included, to standard error. */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String PATTERN =
      "time=%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} level=%level logger=%logger{0}"
          + " msg=\"%replace(%replace(%msg%replace(%ex){'^(?=.)', ' '}){'[\"\\\\]', '\\\\$0'})"
          + "{'[\\r\\n]\\s*', '\\\\n'}\"%replace(%kvp){'^(?=.)|[\\r\\n]', ' '}%nopex%n";

  static void onlyErrorsFrom(String name) {
    ((Logger) LoggerFactory.getLogger(name)).setLevel(Level.ERROR);
  }

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern(PATTERN);
    encoder.start();

    var appender = new ConsoleAppender<ILoggingEvent>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.addFilter(new WithoutRehearsals());
    appender.start();

    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.toLevel(System.getenv("GAVEL_LOG"), Level.INFO));
    root.addAppender(appender);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static final class WithoutRehearsals extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
      return event.getThreadName().startsWith(LedgerProcess.REHEARSAL_THREADS)
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }
}
