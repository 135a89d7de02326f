package gavel.cli.frozen;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.state.FormatFeatures;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Change;
import gavel.protocol.house.HouseCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replicas of two builds must make the same of a released format's entries. If a change fails here,
 * give it a new format. Never record these files again.
 */
class FrozenFormatTest {
  static IntStream formats() {
    return IntStream.of(4, 5, 6);
  }

  @ParameterizedTest
  @MethodSource("formats")
  void theFormatHasNotGrown(int format) throws IOException {
    assertThat(FormatFeatures.LEVEL).isEqualTo(8);
    assertThat(new Schema(format).lines())
        .containsExactlyInAnyOrderElementsOf(
            Files.readAllLines(folder(format).resolve("schema.txt")));
  }

  @ParameterizedTest
  @MethodSource("formats")
  void everyRecordedEntryGivesItsAnswersAndRows(int format) throws IOException {
    for (RecordedLog then : logs(format)) {
      RecordedLog now = then.replayed();
      for (int i = 0; i < then.entries().size(); i++) {
        RecordedLog.Entry was = then.entries().get(i);
        RecordedLog.Entry is = now.entries().get(i);
        assertThat(is)
            .withFailMessage(
                () ->
                    "in the log of %s, %s got %s and now gets %s"
                        .formatted(then.origin(), then.commands(was).toList(), show(was), show(is)))
            .isEqualTo(was);
      }
      assertThat(now.rows()).as("the rows that %s left", then.origin()).isEqualTo(then.rows());
    }
  }

  @ParameterizedTest
  @MethodSource("formats")
  void theRecordHasEveryKindOfCommand(int format) throws IOException {
    Set<String> used =
        logs(format).stream()
            .flatMap(log -> log.entries().stream().flatMap(log::commands))
            .flatMap(Schema::usedBy)
            .collect(toSet());
    var commands =
        Stream.of(
            Command.getDescriptor(),
            OwnerCommand.getDescriptor(),
            HouseCommand.getDescriptor(),
            Change.getDescriptor());
    assertThat(commands.flatMap(it -> it.getFields().stream()).filter(new Schema(format)::has))
        .map(FieldDescriptor::getFullName)
        .filteredOn(name -> !used.contains(name))
        .isEmpty();
  }

  private static List<?> show(RecordedLog.Entry entry) {
    return RecordedLog.decoded(Result.parser(), entry.answers()).toList();
  }

  private static Path folder(int format) {
    return Path.of("src/test/stored/format-" + format);
  }

  private static List<RecordedLog> logs(int format) throws IOException {
    try (var in = new ZstdInputStream(Files.newInputStream(folder(format).resolve("logs.zst")))) {
      return RecordedLog.readAll(in.readAllBytes());
    }
  }
}
