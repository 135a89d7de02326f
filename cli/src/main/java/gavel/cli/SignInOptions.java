package gavel.cli;

import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.config.HouseSignIn;
import gavel.mail.Mailer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A gateway's options that let strangers sign in. */
final class SignInOptions {
  static final String VARIABLE = "GAVEL_SIGN_IN";

  @Option(
      names = "--sign-in",
      paramLabel = HouseSignIn.SYNTAX,
      defaultValue = "${env:" + VARIABLE + "}",
      description =
          "Let anyone sign in to this house: with provider=ISSUER at one of its identity providers, "
              + "or with from=ADDRESS by an emailed link. Repeatable. The other settings are url and secret-file.")
  List<String> houses = new ArrayList<>();

  @Option(
      names = "--mail",
      paramLabel = "URL",
      description = "Where emailed links go: " + Mailer.SYNTAX + ".")
  @Nullable URI mail;

  @Option(
      names = "--mail-password-file",
      paramLabel = "FILE",
      description = "Holds the password of that URL's user.")
  @Nullable Path passwordFile;

  List<HouseSignIn> read(List<IdentityProvider> providers, List<String> peers) throws IOException {
    try {
      return HouseSignIn.parse(houses, providers, peers, mailer());
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("--sign-in: " + e.getMessage());
    }
  }

  private @Nullable Mailer mailer() throws IOException {
    String password = passwordFile == null ? null : Files.readString(passwordFile).strip();
    try {
      return mail == null ? null : new Mailer(mail, password);
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("--mail: " + e.getMessage());
    }
  }
}
