package gavel.cli;

import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Prints a signed token for a member of staff or a bidder.")
final class TokenCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "A bidder's id, or a name for the history.")
  String name;

  @Option(names = "--role", required = true, description = "bidder, viewer, clerk or admin.")
  Role role;

  @Option(names = "--house", description = "The auction house.")
  String house = Demo.HOUSE;

  @Option(names = "--sale", description = "The only sale that the token is good for.")
  @Nullable String sale;

  @Option(names = "--hours", paramLabel = "N", description = "How long it lasts.")
  int hours = 24;

  @Mixin SecretsSource secrets;

  @Override
  public Integer call() throws IOException {
    if (hours < 1) {
      throw new CommandFailure("--hours must be at least 1");
    }
    try {
      Fields.checkId("NAME", name);
      Fields.checkId("--house", house);
      if (sale != null) {
        Fields.checkId("--sale", sale);
      }
    } catch (Problem notAnId) {
      throw new CommandFailure(notAnId.detail());
    }
    System.out.println(
        new Tokens(secrets.read().token()).issue(house, name, role, sale, Duration.ofHours(hours)));
    return 0;
  }
}
