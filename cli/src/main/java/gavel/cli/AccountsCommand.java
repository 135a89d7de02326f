package gavel.cli;

import gavel.accounts.Receiver;
import gavel.accounts.Refused;
import gavel.cli.operator.RevocationLink;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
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

  @Option(
      names = "--identity-provider",
      paramLabel = IdentityProvider.SYNTAX,
      description = "Also accept staff's tokens from this provider. Give those that gateways have.")
  List<String> providers = new ArrayList<>();

  @Option(
      names = "--ledger",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Some ledger nodes, from which to learn of revoked tokens; by default, those that call.")
  List<String> ledgers = new ArrayList<>();

  @Mixin NodeOptions node;
  @Mixin HttpOptions http;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return NodeOptions.serve("accounts", listen, start(InstantSource.system()));
  }

  AutoCloseable start(InstantSource clock) throws IOException, InterruptedException {
    Secrets secrets = node.secrets();
    var tokens =
        new Tokens(
            secrets.token(), providers.stream().map(IdentityProvider::parse).toList(), clock);
    Ports.requireFree(listen);
    var link = new RevocationLink(ledgers, secrets, tokens.revocations());
    Receiver receiver =
        Receiver.start(
            listen,
            http.tls(listen, secrets),
            data,
            secrets.webhook(),
            secrets.pinnedCluster(),
            new Receiver.Staff() {
              @Override
              public String house(String token, String sale) {
                link.awaitCurrentList();
                return houseOf(tokens, token, sale);
              }

              @Override
              public void ledgerIsAt(String address) {
                link.announced(address);
              }

              @Override
              public void expectLedger() {
                link.expectAnnouncement();
              }
            });
    Future<?> review =
        ForkJoinPool.commonPool()
            .scheduleWithFixedDelay(tokens::refreshKeys, 1, 1, TimeUnit.SECONDS);
    return () -> {
      review.cancel(false);
      receiver.close();
      link.close();
    };
  }

  private static String houseOf(Tokens tokens, String token, String sale) {
    try {
      Caller caller = tokens.verify(token);
      caller.require(Role.VIEWER, sale);
      return caller.house();
    } catch (Problem problem) {
      throw new Refused(problem.status(), problem.code(), String.valueOf(problem.getMessage()));
    }
  }
}
