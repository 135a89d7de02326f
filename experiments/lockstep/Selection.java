package gavel.cli.frozen;

import com.github.luben.zstd.ZstdOutputStream;
import com.google.protobuf.Message;
import gavel.protocol.auction.Result;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Usage: Selection RECORDINGS FOLDER. Keeps some of each test's logs, and any other that is the
 * shortest to use a field or get a refusal.
 */
public final class Selection {
  private static final int BYTES_A_TEST = 30_000;

  public static void main(String[] args) throws IOException {
    List<RecordedLog> all = new ArrayList<>();
    for (File file : new File(args[0]).listFiles()) {
      all.addAll(RecordedLog.readAll(Files.readAllBytes(file.toPath())));
    }
    all.sort(Comparator.comparingInt(Selection::size));
    Map<String, Integer> spent = new HashMap<>();
    Set<Object> seen = new HashSet<>();
    int logs = 0;
    long commands = 0;
    var file = new ZstdOutputStream(Files.newOutputStream(Path.of(args[1], "logs.zst")), 19);
    try (var out = new DataOutputStream(new BufferedOutputStream(file.setLong(26)))) {
      for (RecordedLog given : all) {
        if (!seen.add(given.entries())) {
          continue;
        }
        RecordedLog log = given.replayed();
        boolean affordable = spent.merge(log.origin(), size(log), Integer::sum) < BYTES_A_TEST;
        if (seen.addAll(traits(log)) || affordable) {
          log.write(out);
          logs++;
          commands += log.entries().stream().mapToInt(it -> it.answers().size()).sum();
        }
      }
    }
    Files.write(Path.of(args[1], "schema.txt"), Schema.lines());
    System.out.printf("kept %d of %d logs, with %d commands%n", logs, all.size(), commands);
  }

  private static int size(RecordedLog log) {
    return log.entries().stream().mapToInt(it -> 50 + it.batch().getSerializedSize()).sum();
  }

  private static Set<String> traits(RecordedLog log) {
    Set<String> traits = new HashSet<>(Set.of(log.origin()));
    for (RecordedLog.Entry entry : log.entries()) {
      log.commands(entry).flatMap(Schema::usedBy).forEach(traits::add);
      for (Message result : RecordedLog.decoded(Result.parser(), entry.answers()).toList()) {
        Schema.usedBy(result).forEach(traits::add);
        traits.add(((Result) result).getRefusal().getDetail().replaceAll("(?s)[^a-z ,;].*", ""));
      }
    }
    traits.removeIf(it -> it.contains("UNKNOWN_ENUM_VALUE"));
    return traits;
  }
}
