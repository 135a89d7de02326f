package gavel.cli;

import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.config.HouseSignIn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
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

  @Mixin MailOptions mail = new MailOptions();

  List<HouseSignIn> read(List<IdentityProvider> providers, List<String> peers) throws IOException {
    try {
      return HouseSignIn.parse(houses, providers, peers, mail.mailer());
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("--sign-in: " + e.getMessage());
    }
  }
}
