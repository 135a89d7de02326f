package gavel.cli;

import gavel.gateway.auth.MetricsToken;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "metrics-token", description = "Prints the bearer token that reads /metrics.")
final class MetricsTokenCommand implements Callable<Integer> {
  @Mixin SecretsSource secrets;

  @Override
  public Integer call() throws IOException {
    System.out.println(new MetricsToken(secrets.read().cluster()).current());
    return 0;
  }
}
