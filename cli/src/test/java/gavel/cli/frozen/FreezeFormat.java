package gavel.cli.frozen;

import static java.util.Comparator.comparingInt;

import com.github.luben.zstd.ZstdOutputStream;
import com.google.protobuf.Message;
import gavel.ports.Release;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Writes the newest format's files for {@link FrozenFormatTest}. See src/test/stored/freeze. */
final class FreezeFormat {
  private static final int BYTES_A_TEST = 8_000;
  private static final int COMPRESSION_LEVEL = 19;

  private FreezeFormat() {}

  /** Takes the folder of the tests' logs, and the one that holds the formats. */
  public static void main(String[] folders) throws IOException {
    List<RecordedLog> logs = sample(read(Path.of(folders[0])));
    Path folder = Files.createDirectory(Path.of(folders[1], "format-" + Release.FORMAT));
    Files.write(folder.resolve("schema.txt"), new Schema(Release.FORMAT).lines());
    try (var file = Files.newOutputStream(folder.resolve("logs.zst"));
        var out = new DataOutputStream(new ZstdOutputStream(file, COMPRESSION_LEVEL))) {
      for (RecordedLog log : logs) {
        log.write(out);
      }
    }
    long commands =
        logs.stream()
            .flatMap(log -> log.entries().stream())
            .mapToLong(entry -> entry.batch().getCommandsCount())
            .sum();
    System.out.printf("%d logs with %d commands are in %s%n", logs.size(), commands, folder);
  }

  /** The directory's logs, and the shards' that reach the newest format, shortest first. */
  private static List<RecordedLog> read(Path folder) throws IOException {
    List<RecordedLog> logs = new ArrayList<>();
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        logs.addAll(RecordedLog.readAll(Files.readAllBytes(file)));
      }
    }
    return logs.stream()
        .distinct()
        .filter(log -> log.ofDirectory() || messages(log).anyMatch(FreezeFormat::beginsTheFormat))
        .sorted(comparingInt(FreezeFormat::bytes))
        .toList();
  }

  /** Each test's shortest logs, and the shortest log with each field and refusal. */
  private static List<RecordedLog> sample(List<RecordedLog> logs) {
    List<RecordedLog> kept = new ArrayList<>();
    Map<String, Integer> bytesByTest = new HashMap<>();
    Set<String> covered = new HashSet<>();
    for (RecordedLog log : logs) {
      List<String> used = messages(log).flatMap(FreezeFormat::features).toList();
      if (bytesByTest.getOrDefault(log.origin(), 0) < BYTES_A_TEST || !covered.containsAll(used)) {
        kept.add(log.replayed());
        covered.addAll(used);
        bytesByTest.merge(log.origin(), bytes(log), Integer::sum);
      }
    }
    return kept;
  }

  private static Stream<String> features(Message message) {
    String refusal = message instanceof Result result ? result.getRefusal().getCode() : "";
    return Stream.concat(Schema.usedBy(message), Stream.of(refusal));
  }

  private static boolean beginsTheFormat(Message message) {
    return message instanceof Command command && command.getOwner().getUpgrade() == Release.FORMAT;
  }

  private static Stream<Message> messages(RecordedLog log) {
    return log.entries().stream()
        .flatMap(
            it ->
                Stream.concat(
                    log.commands(it), RecordedLog.decoded(Result.parser(), it.answers())));
  }

  private static int bytes(RecordedLog log) {
    return log.entries().stream().mapToInt(it -> it.batch().getSerializedSize()).sum();
  }
}
