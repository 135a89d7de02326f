package gavel.cli;

import gavel.accounts.HouseNetworks;
import gavel.accounts.HouseSinks;
import gavel.accounts.WebhookSink;
import gavel.cli.operator.LedgerMetrics;
import gavel.cli.operator.LedgerMonitor;
import gavel.directory.Settings;
import gavel.gateway.auth.MetricsToken;
import gavel.gateway.json.FeedJson;
import gavel.ledger.LedgerSettings;
import gavel.ledger.archive.Archive;
import gavel.ledger.archive.ColdStore;
import gavel.ledger.owning.Retirer;
import gavel.ports.ObjectStore;
import gavel.ports.OwnCluster;
import gavel.ports.Region;
import gavel.protocol.wire.Node;
import gavel.storage.LedgerConfig;
import gavel.storage.LedgerProcess;
import gavel.storage.archive.Stores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "ledger",
    description = "Runs one ledger node in the foreground.",
    footer = NodeOptions.FOOTER)
final class LedgerCommand implements Callable<Integer> {
  @Option(names = "--name", required = true, description = "Its name in the cluster, for good.")
  String name;

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its own disk.")
  Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = Addresses.LOOPBACK + ":8180",
      description = "Where other nodes connect. Beyond loopback, links use TLS.")
  InetSocketAddress listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "How other nodes reach it, if not at --listen.")
  @Nullable String advertise;

  @Option(
      names = "--seed",
      split = ",",
      paramLabel = "[NAME=]HOST:PORT",
      description = "Some ledger nodes of the cluster to join.")
  List<String> seeds = new ArrayList<>();

  @Option(
      names = "--found",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description =
          "Found a trial cluster of these nodes, all on loopback, on their first start only. Any other needs 'gavel init'.")
  List<String> founders = new ArrayList<>();

  @Option(
      names = "--join",
      paramLabel = "ID",
      description = "On an empty folder, join only the cluster with this id.")
  @Nullable String toJoin;

  @Mixin NodeOptions node;

  @Mixin CellOption cell;

  @Option(
      names = "--accounts",
      required = true,
      paramLabel = "URL",
      description = "Where to post settlements.")
  URI accounts;

  @Option(
      names = "--webhook-seconds",
      paramLabel = "N",
      description = "How long an accounts system or a house's webhook has to answer.")
  long webhookSeconds = WebhookSink.TIMEOUT.toSeconds();

  @Option(
      names = "--house-networks",
      split = ",",
      paramLabel = "NETWORK",
      defaultValue = HouseNetworks.DEFAULT,
      description =
          "What the URLs that houses give may reach: public, loopback, ranges such as 10.1.0.0/16, or none.")
  List<String> houseNetworks = new ArrayList<>();

  @Option(
      names = "--call-houses",
      paramLabel = "ID",
      description =
          "The cluster with this id calls the houses' URLs, though its restore was taken for a rehearsal.")
  @Nullable String callHouses;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "Where the cluster archives: a folder that all its ledgers share, or s3://BUCKET/PREFIX.")
  @Nullable String archive;

  @Option(
      names = "--archive-days",
      paramLabel = "N",
      description = "How far back a restore can go.")
  int archiveDays = Archive.DEFAULT_DAYS;

  @Option(names = "--zone", description = "Nodes that may fail together share a zone.")
  @Nullable String zone;

  @Mixin RegionOption region = new RegionOption();

  @Option(
      names = "--max-round-trip-ms",
      paramLabel = "N",
      description =
          "The longest usual round trip that counts as distance, and not as a fault: 350 with --region, and otherwise 0.")
  @Nullable Long maxRoundTripMillis;

  @Option(
      names = "--monitor",
      paramLabel = "HOST:PORT",
      description = "Serve /healthz, /readyz and /metrics here.")
  @Nullable InetSocketAddress monitor;

  @Mixin HttpOptions http;

  @Option(
      names = "--witness",
      paramLabel = "DIR",
      description = "A folder in memory that outlives the process but not a reboot.")
  Path witness = LedgerConfig.DEFAULT_WITNESS_DIR;

  @Option(
      names = "--notes",
      paramLabel = "DIR",
      description =
          "Where it notes its peers, on another disk than --data. Default: SECRETS.peers.")
  @Nullable Path notesDir;

  @Option(names = "--replicas", paramLabel = "N", description = "At a founding: copies of a shard.")
  int replicas = Settings.DEFAULT_REPLICAS;

  @Option(names = "--shards-per-node", paramLabel = "N", description = "At a founding.")
  int shardsPerNode = Settings.DEFAULT_SHARDS_PER_NODE;

  @Option(
      names = "--election-ms",
      paramLabel = "N",
      description = "The silence after which an owner is replaced.")
  int electionMillis = LedgerSettings.DEFAULT_ELECTION_MILLIS;

  @Option(
      names = "--replace-after-ms",
      paramLabel = "N",
      description = "The silence after which a node's replicas are rebuilt elsewhere.")
  long replaceAfterMillis = Settings.DEFAULT_REPLACE_AFTER_MILLIS;

  @Option(
      names = "--retire-after-ms",
      paramLabel = "N",
      defaultValue = "${env:GAVEL_RETIRE_AFTER_MS:-" + Retirer.Settings.DEFAULT_AFTER_MILLIS + "}",
      description =
          "The quiet after which a settled sale is packed apart from running ones. GAVEL_RETIRE_AFTER_MS also sets it.")
  long retireAfterMillis;

  // It takes past sales off the ledgers' disks: 54 GB each at 100 million lots. It is off because
  // the store then has the only copy, and no store can show that it outlives a machine. Turn it on
  // for one that does, such as Amazon's S3. See journal/cold-store.md.
  @Option(
      names = "--cold-store",
      defaultValue = "${env:GAVEL_COLD_STORE:-false}",
      description =
          "The archive's store survives the loss of any one machine, so keep past sales only there. GAVEL_COLD_STORE=true also sets it.")
  boolean coldStore;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LedgerProcess.preloadDatabase();
    EagerClasses.initialiseInSpareTime();
    Secrets secrets = node.secrets();
    var networks = new HouseNetworks(houseNetworks);
    requireInMemory(witness);
    Path beside = NodeNotes.folderBeside(node.secretsFile());
    var notes = new NodeNotes(Objects.requireNonNullElse(notesDir, beside), name, address());
    var past = new OwnCluster.Past(notes.clusters(), nodes(notes.peers()));
    var cluster = new OwnCluster(secrets.pinnedCluster(), clusterToJoin(secrets), past);
    var settings = LedgerSettings.of(place(), electionMillis, retireAfterMillis);
    if (retireAfterMillis < 1000) {
      throw new CommandFailure("--retire-after-ms must be at least 1000");
    }
    if (coldStore && archive == null) {
      throw new CommandFailure("--cold-store needs --archive");
    }
    if (archiveDays < 1) {
      throw new CommandFailure("--archive-days must be at least 1");
    }
    if (webhookSeconds < 1 || webhookSeconds > 60) {
      throw new CommandFailure("--webhook-seconds must be from 1 to 60");
    }
    Duration timeout = Duration.ofSeconds(webhookSeconds);
    ObjectStore store = archive == null ? null : Stores.openAndPreload(archive, secrets.archive());
    var cold =
        archive == null ? ColdStore.NONE : Stores.cold(archive, secrets.archive(), coldStore);
    var config =
        new LedgerConfig(
            settings, listen, data, witness, secrets.cluster(), cluster, store, cold, archiveDays);
    Ports.requireFree(listen);
    if (monitor != null) {
      Ports.requireFree(monitor);
    }
    var ledger =
        LedgerProcess.start(
            config,
            new WebhookSink(
                accounts,
                secrets.webhook(),
                secrets::authorities,
                () -> cluster.get().getId(),
                address(),
                timeout),
            new HouseSinks(
                networks,
                secrets::authorities,
                () -> cluster.get().getId(),
                Objects.requireNonNullElse(callHouses, ""),
                new HouseSinks.Rendering(FeedJson::id, FeedJson::body),
                timeout));
    ledger.watchCores(new Compilers()::setCoresFull);
    notes.follow(
        cluster,
        () -> ledger.ask(it -> it.agent().isVoting() ? it.agent().nodes() : List.<Node>of()).join(),
        trouble ->
            ledger
                .ask(
                    it -> {
                      it.agent().setNotesTrouble(trouble);
                      return trouble;
                    })
                .join());
    if (monitor != null) {
      var metrics = new LedgerMetrics(data);
      ledger.timeSyncs(metrics::synced);
      // It answers until the process ends, through the hand-over too.
      var _ =
          new LedgerMonitor(
              monitor,
              http.tls(monitor, secrets),
              http.exposes(monitor) ? new MetricsToken(secrets.cluster()) : null,
              metrics,
              () ->
                  ledger.ask(
                      it -> new LedgerMonitor.Sample(it.agent().status(), it.agent().ready())));
    }
    return NodeOptions.serve(name, listen, ledger);
  }

  /** On a disk, a witness could go back together with the data that it speaks for. */
  private static void requireInMemory(Path witness) throws IOException {
    Path existing = witness.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    String type = Files.getFileStore(existing).type();
    if (!List.of("tmpfs", "ramfs").contains(type)) {
      throw new CommandFailure(
          "--witness must be in memory, and %s is on %s; give a folder on a tmpfs, such as /dev/shm"
              .formatted(witness, type));
    }
  }

  private String address() {
    if (advertise == null && listen.getAddress().isAnyLocalAddress()) {
      throw new CommandFailure("a node that listens on every address needs --advertise HOST:PORT");
    }
    String address = advertise == null ? Addresses.format(listen) : advertise;
    Addresses.check(address);
    return address;
  }

  private String clusterToJoin(Secrets secrets) {
    if (toJoin == null) {
      return "";
    }
    if (!toJoin.matches(Secrets.CLUSTER_ID) || !founders.isEmpty()) {
      throw new CommandFailure(
          "--join takes an id as 'gavel status' prints one, and excludes --found");
    }
    if (!List.of("", toJoin).contains(secrets.pinnedCluster())) {
      throw new CommandFailure("--join names another cluster than cluster_id in the secrets file");
    }
    return toJoin;
  }

  private Region region() {
    if (maxRoundTripMillis == null) {
      return Region.named(region.name());
    }
    if (maxRoundTripMillis < 0 || maxRoundTripMillis > Region.MAX_CEILING_MILLIS) {
      throw new CommandFailure(
          "--max-round-trip-ms must be from 0 to " + Region.MAX_CEILING_MILLIS);
    }
    return new Region(region.name(), maxRoundTripMillis);
  }

  private Settings place() {
    List<Node> founding = nodes(founders);
    if (founding.stream().anyMatch(founder -> founder.getName().isEmpty())) {
      throw new CommandFailure("--found takes NAME=HOST:PORT for each node");
    }
    if (!founding.isEmpty() && founding.stream().noneMatch(each -> each.getName().equals(name))) {
      throw new CommandFailure(
          "--found does not list " + name + "; a node that joins takes --seed");
    }
    if (seeds.isEmpty() && founding.isEmpty()) {
      throw new CommandFailure("give --seed to join a cluster or to wait for 'gavel init'");
    }
    List<Node> known = seeds.isEmpty() ? founding : nodes(seeds);
    // A new machine has no notes, and cannot tell its first start from one in place of a lost
    // founder. Only a trial does without an operator's word.
    if (!isTrial(founding)) {
      founding = List.of();
    }
    return new Settings(
        name,
        address(),
        zone == null ? "" : zone,
        region(),
        cell.name(),
        known,
        founding,
        replicas,
        shardsPerNode,
        replaceAfterMillis);
  }

  /** Whether the cluster is all on this machine. A sole founder may be expecting others. */
  private boolean isTrial(List<Node> founding) {
    return (founding.size() > 1 || replicas == 1)
        && listen.getAddress().isLoopbackAddress()
        && founding.stream().map(Node::getAddress).allMatch(Addresses::isLoopback);
  }

  private static List<Node> nodes(List<String> written) {
    var nodes = new ArrayList<Node>();
    for (String each : written) {
      int equals = each.indexOf('=');
      String address = each.substring(equals + 1);
      Addresses.check(address);
      String name = each.substring(0, Math.max(equals, 0));
      nodes.add(Node.newBuilder().setName(name).setAddress(address).build());
    }
    return nodes;
  }
}
