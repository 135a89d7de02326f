package gavel.cli;

import gavel.gateway.Gateway;
import gavel.gateway.admission.Limits;
import gavel.gateway.config.GatewayConfig;
import gavel.gateway.photographs.ArchivedPhotographs;
import gavel.ports.ObjectStore;
import gavel.storage.archive.Stores;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = "Runs one gateway in the foreground.",
    footer = NodeOptions.FOOTER)
final class GatewayCommand implements Callable<Integer> {
  @Mixin FrontOptions front;

  @Option(
      names = "--max-request-rate",
      paramLabel = "N",
      description = "HTTP requests a second on each lane, from one bidder or one address.")
  int requestRate = Limits.DEFAULT.requestsPerSecond();

  @Option(
      names = "--max-bid-rate",
      paramLabel = "N",
      defaultValue = "${env:GAVEL_MAX_BID_RATE:-" + Limits.BIDS_PER_SECOND + "}",
      description = "Bids a second from one bidder. GAVEL_MAX_BID_RATE also sets it.")
  int bidRate;

  @Option(
      names = "--idle-seconds",
      paramLabel = "N",
      description = "How long an idle HTTP connection is kept. It must exceed the balancer's time.")
  long idleSeconds = Limits.DEFAULT.requestTimeout().toSeconds();

  @Mixin SignInOptions signIn;

  @Option(
      names = "--photographs",
      paramLabel = "URL",
      description = "Where all gateways keep photographs: a shared folder, or s3://BUCKET/PREFIX.")
  @Nullable String photographs;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "The ledgers' --archive, which gets a copy of each photograph.")
  @Nullable String archive;

  @Option(names = "--demo", description = "Let anyone sign in to the demo sales.")
  boolean demo;

  @Option(
      names = "--peer",
      split = ",",
      paramLabel = "URL",
      description = "All gateways, so that pages can move to another.")
  List<String> peers = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (requestRate < 1 || requestRate > 1_000_000) {
      throw new CommandFailure("--max-request-rate must be from 1 to 1000000");
    }
    if (bidRate < 1 || bidRate > 1_000_000) {
      throw new CommandFailure("--max-bid-rate must be from 1 to 1000000");
    }
    if (idleSeconds < 1 || idleSeconds > 7200) {
      throw new CommandFailure("--idle-seconds must be from 1 to 7200");
    }
    Limits limits =
        Limits.DEFAULT.with(
            front.connections(), requestRate, bidRate, Duration.ofSeconds(idleSeconds));
    Ports.requireFree(front.listen);
    GatewayConfig config = front.prepare(limits, signIn, demo, peers, openPhotographs());
    return NodeOptions.serve(config.name(), config.listen(), Gateway.start(config));
  }

  private @Nullable ObjectStore openPhotographs() throws IOException {
    if (photographs == null) {
      return null;
    }
    ObjectStore store = Stores.openPlain(photographs);
    if (archive == null) {
      return store;
    }
    var both = new ArchivedPhotographs(store, Stores.openPlain(archive));
    both.reconcileSoon();
    return both;
  }
}
