package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  @TempDir Path temp;

  @Test
  void aShortClusterSecretSignsNothingButIsAcceptedWhileItIsReplaced() throws IOException {
    Path file = temp.resolve("secrets");
    Secrets.generate(file);
    String random = Secrets.read(file).cluster().getFirst();

    Files.writeString(file, "cluster=halloran1," + random);
    assertThatThrownBy(Secrets.read(file)::cluster)
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("could be guessed");

    Files.writeString(file, "cluster=" + random + ",halloran1");
    assertThat(Secrets.read(file).cluster()).containsExactly(random, "halloran1");
  }
}
