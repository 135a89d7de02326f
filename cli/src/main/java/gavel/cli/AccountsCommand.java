package gavel.cli;

import gavel.accounts.Receiver;
import gavel.accounts.Refused;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "accounts",
    description = "Runs the bundled accounts receiver in the foreground.",
    footer = NodeOptions.FOOTER)
final class AccountsCommand implements Callable<Integer> {
  @Option(names = "--data", required = true, paramLabel = "DIR", description = "Holds the books.")
  Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = Addresses.LOOPBACK + ":8179",
      description = "Where ledgers and staff connect.")
  InetSocketAddress listen;

  @Mixin NodeOptions node;
  @Mixin HttpOptions http;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Secrets secrets = node.secrets();
    var tokens = new Tokens(secrets.token());
    Ports.requireFree(listen);
    return NodeOptions.serve(
        "accounts",
        Receiver.start(
            listen,
            http.jdkTls(listen, secrets),
            data,
            secrets.webhook(),
            (token, sale) -> house(tokens, token, sale)));
  }

  private static String house(Tokens tokens, String token, String sale) {
    try {
      Caller caller = tokens.verify(token);
      caller.require(Role.VIEWER, sale);
      return caller.house();
    } catch (Problem problem) {
      throw new Refused(problem.status(), problem.code(), String.valueOf(problem.getMessage()));
    }
  }
}
