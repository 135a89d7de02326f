package gavel.cli;

import gavel.mail.Mailer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where mail goes. */
final class MailOptions {
  @Option(
      names = "--mail",
      paramLabel = "URL",
      description = "Where mail goes: " + Mailer.SYNTAX + ".")
  @Nullable URI url;

  @Option(
      names = "--mail-password-file",
      paramLabel = "FILE",
      description = "Holds the password of that URL's user.")
  @Nullable Path passwordFile;

  @Nullable Mailer mailer() throws IOException {
    String password = passwordFile == null ? null : Files.readString(passwordFile).strip();
    try {
      return url == null ? null : new Mailer(url, password);
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("--mail: " + e.getMessage());
    }
  }
}
