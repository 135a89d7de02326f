package gavel.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.cli.CommandFailure;
import gavel.protocol.directory.BackupPart;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.Pairs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who can read a backup. */
class BackupFileTest {
  private static final String SECRET = "secret".repeat(8);
  private static final String OTHER = "other".repeat(8);
  private static final ByteString PRIVATE = ByteString.copyFromUtf8("whsec_Qx81");

  @TempDir Path temp;
  private Path file;
  private String digest;

  @BeforeEach
  void write() throws IOException {
    file = Files.createFile(temp.resolve("backup"));
    try (var out = new BackupFile(file)) {
      var header = BackupPart.Header.newBuilder().setFormat(BackupCommand.FORMAT);
      out.write(BackupPart.newBuilder().setHeader(header).build());
      out.write(BackupPart.newBuilder().setPairs(Pairs.newBuilder().addValues(PRIVATE)).build());
      var facts = Facts.newBuilder().addFacts(Fact.getDefaultInstance());
      out.write(BackupPart.newBuilder().setFacts(facts).build());
      digest = BackupDigest.hex(out.finish(SECRET));
    }
  }

  @Test
  void theFileAloneShowsNothing() throws IOException {
    assertThat(Files.readString(file, ISO_8859_1)).doesNotContain(PRIVATE.toStringUtf8(), digest);
    for (String guess : Arrays.asList(null, "", "00")) {
      assertThatThrownBy(() -> read(OTHER, guess))
          .hasMessageContaining("is encrypted")
          .hasMessageNotContaining(digest);
    }
  }

  @Test
  void eitherTheSecretOrTheDigestOpensIt() throws IOException {
    assertThat(read(OTHER + "," + SECRET, null)).containsExactly(PRIVATE);
    assertThat(read(OTHER, digest.toUpperCase(Locale.ROOT))).containsExactly(PRIVATE);
  }

  @Test
  void damageIsRefusedInWordsUnlessTheContentIsWhole() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    int parts = BackupFile.MAGIC.length() + BackupFile.SLOTS * BackupFile.SLOT_BYTES;
    for (int at = 0; at < whole.length; at++) {
      Files.write(file, Arrays.copyOf(whole, at));
      assertThatThrownBy(() -> read(SECRET, digest)).isInstanceOf(CommandFailure.class);

      byte[] damaged = whole.clone();
      damaged[at] ^= 0x40;
      Files.write(file, damaged);
      if (at >= BackupFile.MAGIC.length() && at < parts) {
        assertThat(read(SECRET, digest)).as("by the other slot").containsExactly(PRIVATE);
      } else {
        assertThatThrownBy(() -> read(SECRET, digest)).hasMessageContaining("is damaged");
      }
    }
  }

  private List<ByteString> read(String secrets, @Nullable String given) throws IOException {
    var target = new TargetCluster();
    target.secrets = Files.writeString(temp.resolve("secrets"), "cluster=" + secrets);
    List<ByteString> values = new ArrayList<>();
    new BackupReader(file, target, given).read(it -> values.addAll(it.getPairs().getValuesList()));
    return values;
  }
}
