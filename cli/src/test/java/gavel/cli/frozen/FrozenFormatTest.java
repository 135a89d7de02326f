package gavel.cli.frozen;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.state.Rules;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Format 4 was released in 0.5.0, and replicas of two builds must make the same of its entries. If
 * a change fails here, give it a new format. Never record these files again.
 */
class FrozenFormatTest {
  private static final Path FOLDER = Path.of("src/test/stored/format-4");

  @Test
  void theFormatHasNotGrown() throws IOException {
    assertThat(Rules.LEVEL).isEqualTo(8);
    assertThat(Schema.lines())
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(FOLDER.resolve("schema.txt")));
  }

  @Test
  void everyRecordedEntryGivesItsAnswersAndRows() throws IOException {
    for (RecordedLog then : logs()) {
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

  @Test
  void theRecordHasEveryKindOfCommand() throws IOException {
    Set<String> used =
        logs().stream()
            .flatMap(log -> log.entries().stream().flatMap(log::commands))
            .flatMap(Schema::usedBy)
            .collect(toSet());
    var commands =
        Stream.of(
            Command.getDescriptor(),
            OwnerCommand.getDescriptor(),
            HouseCommand.getDescriptor(),
            Change.getDescriptor());
    assertThat(commands.flatMap(it -> it.getFields().stream()).filter(Schema::isOfFormat4))
        .map(FieldDescriptor::getFullName)
        .filteredOn(name -> !used.contains(name))
        .isEmpty();
  }

  private static List<?> show(RecordedLog.Entry entry) {
    return RecordedLog.decoded(Result.parser(), entry.answers()).toList();
  }

  private static List<RecordedLog> logs() throws IOException {
    try (var in = new ZstdInputStream(Files.newInputStream(FOLDER.resolve("logs.zst")))) {
      return RecordedLog.readAll(in.readAllBytes());
    }
  }
}
