package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

class NodeOptionsTest {
  @ParameterizedTest
  @CsvSource({"rw-------,0", "r--r-----,0", "rw-r--r--,1"})
  void warnsOfSecretsThatAnyoneCanRead(String mode, int warnings, @TempDir Path temp)
      throws IOException {
    Path file = temp.resolve("secrets");
    Secrets.generate(file);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
    var log = (Logger) LoggerFactory.getLogger("Node");
    var logged = new ListAppender<ILoggingEvent>();
    logged.start();
    log.addAppender(logged);
    try {
      CommandLine.populateCommand(new NodeOptions(), "--secrets=" + file).secrets();
    } finally {
      log.detachAppender(logged);
    }
    assertThat(logged.list)
        .filteredOn(event -> event.getFormattedMessage().endsWith("chmod o-r " + file))
        .hasSize(warnings);
  }
}
