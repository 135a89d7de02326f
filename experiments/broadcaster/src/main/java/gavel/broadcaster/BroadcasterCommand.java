package gavel.broadcaster;

import gavel.cli.Secrets;
import gavel.gateway.CertificateFiles;
import gavel.gateway.SessionTickets;
import gavel.gateway.admission.Capacity;
import gavel.gateway.admission.Limits;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.Tokens;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.routing.Cell;
import gavel.transport.Identity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stands in for {@code gavel broadcaster}, whose options will come from the CLI's own mixins. */
@Command(
    name = "broadcaster",
    description = "Runs one broadcaster in the foreground. Its options are as a gateway's.",
    mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BroadcasterCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(BroadcasterCommand.class);

  @Option(names = "--name", required = true)
  String name;

  @Option(names = "--listen", required = true, paramLabel = "HOST:PORT")
  String listen;

  @Option(names = "--ledger", required = true, split = ",", paramLabel = "HOST:PORT")
  List<String> ledgers;

  @Option(names = "--secrets", required = true, paramLabel = "FILE")
  Path secretsFile;

  @Option(names = "--tls-cert", required = true, paramLabel = "FILE")
  Path certificate;

  @Option(names = "--tls-key", required = true, paramLabel = "FILE")
  Path key;

  @Option(names = "--cell")
  String cell = "";

  @Option(names = "--identity-provider", paramLabel = IdentityProvider.SYNTAX)
  List<String> providers = new ArrayList<>();

  @Option(names = "--max-connections", paramLabel = "N")
  int connections = Limits.DEFAULT.connections();

  public static void main(String[] args) {
    System.exit(new CommandLine(new BroadcasterCommand()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var broadcaster = new Broadcaster(config(Secrets.read(secretsFile)));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(broadcaster), "shutdown"));
    LOG.atInfo().addKeyValue("node", name).addKeyValue("listen", listen).log("started");
    new CountDownLatch(1).await();
    return 0;
  }

  private Broadcaster.Config config(Secrets secrets) throws IOException {
    URI at = URI.create("//" + listen);
    InstantSource clock = InstantSource.system();
    Limits usual = Limits.DEFAULT;
    int places = Math.min(connections, Capacity.MACHINE.mostPlaces());
    return new Broadcaster.Config(
        new Identity(
            name,
            Link.Role.GATEWAY,
            "",
            secrets.cluster(),
            new OwnCluster(secrets.pinnedCluster())),
        Cell.named(cell),
        new InetSocketAddress(at.getHost(), at.getPort()),
        ledgers,
        new Tokens(
            secrets.token(), providers.stream().map(IdentityProvider::parse).toList(), clock),
        new SessionTickets(CertificateFiles.watch(certificate, key), secrets.cluster(), clock),
        usual.withCapacity(places, usual.requestsPerSecond(), usual.bidsPerSecond()));
  }

  private static void stop(Broadcaster broadcaster) {
    try {
      broadcaster.close();
    } catch (IOException e) {
      LOG.error("could not stop cleanly", e);
    }
  }
}
