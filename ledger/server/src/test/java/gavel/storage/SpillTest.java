package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.raft.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillTest {
  @Test
  void copiesOutlastTheirFiles(@TempDir Path folder) throws IOException {
    List<Supplier<ByteString>> copies = new ArrayList<>();
    try (var spill = new Spill(folder.resolve("spill"))) {
      for (int index = 0; index < 70; index++) {
        copies.add(spill.copy(entry(index).toByteString()));
      }
    }
    System.gc();

    assertThat(folder).isEmptyDirectory();
    for (int index = 0; index < copies.size(); index++) {
      assertThat(Entry.parseFrom(copies.get(index).get()).equals(entry(index))).isTrue();
    }
  }

  private static Entry entry(int index) {
    var command = ByteString.copyFromUtf8("%04d".formatted(index).repeat(1 << 18));
    return Entry.newBuilder().setIndex(index).setCommand(command).build();
  }
}
