package gavel.cli.operator;

import gavel.cli.operator.LedgerMonitor.Sample;
import gavel.gateway.ProcessMetrics;
import gavel.ledger.settlement.BooksWatch;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SickGateway;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What a ledger node tells Prometheus of its process, its disk and its shards. */
public final class LedgerMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram syncSeconds =
      Histogram.builder()
          .name("gavel_ledger_sync_seconds")
          .help("Writing and syncing one batch of the log")
          .classicOnly()
          .classicExponentialUpperBounds(0.00025, 2, 15)
          .withoutExemplars()
          .register(registry);

  public LedgerMetrics(Path dataDir) {
    File disk = dataDir.toFile();
    ProcessMetrics.register(registry);
    ProcessMetrics.gauge(
        registry, "ledger_disk_free_bytes", "Left for the data", disk::getUsableSpace);
    ProcessMetrics.gauge(
        registry, "ledger_disk_size_bytes", "Of the data's volume", disk::getTotalSpace);
  }

  public void synced(long nanos) {
    syncSeconds.observe(nanos / 1e9);
  }

  MetricSnapshots of(Sample sample) {
    return new MetricSnapshots(
        Stream.concat(registry.scrape().stream(), shards(sample).stream()).toList());
  }

  private static MetricSnapshots shards(Sample sample) {
    List<ReplicaStatus> all = sample.status().getReplicasList();
    List<ReplicaStatus> owned = all.stream().filter(ReplicaStatus::getOwner).toList();
    List<ReplicaStatus> archived = owned.stream().filter(ReplicaStatus::hasArchive).toList();
    return MetricSnapshots.of(
        counter("commands", "Commands applied here", all, ReplicaStatus::getCommands),
        counter(
            "late_closes",
            "Batches of closes that were over 1 s late",
            all,
            ReplicaStatus::getLateCloses),
        gauge(
            "close_overdue_ms",
            "How long ago the first open lot ended",
            owned,
            ReplicaStatus::getCloseOverdueMs),
        sickGateways(owned),
        gauge("ledger_ready", "Whether /readyz succeeds", sample.ready() ? 1 : 0),
        gauge("directory_revision", "Of this node's copy", sample.status().getRevision()),
        gauge("owner", "Whether this node owns the shard", all, r -> r.getOwner() ? 1 : 0),
        gauge("proven", "Whether this replica is proven", all, r -> r.getProven() ? 1 : 0),
        gauge("token", "The highest fencing token seen", all, ReplicaStatus::getFencingToken),
        gauge("applied_index", "The last log entry applied", all, ReplicaStatus::getApplied),
        gauge("open_lots", "Lots not yet closed", owned, ReplicaStatus::getOpenLots),
        gauge(
            "guest_leases",
            "Lanes of other cells that ends wait for",
            owned,
            ReplicaStatus::getGuestLeases),
        gauge("unsettled_lots", "Closes not yet booked", owned, ReplicaStatus::getUnsettledLots),
        gauge(
            "archive_lag_ms",
            "The age of the oldest command that the archive lacks",
            archived,
            r -> r.getArchive().getLagMs()),
        gauge(
            "archive_restorable",
            "Whether the archive has a snapshot and the log from there on",
            archived,
            r -> r.getArchive().getRestorable() ? 1 : 0),
        gauge(
            "archive_failing",
            "Whether something keeps the shard from archiving",
            archived,
            r -> r.getArchive().getTrouble().isEmpty() ? 0 : 1),
        gauge(
            "books_lost",
            "Whether the receiver lacks what it confirmed",
            owned,
            r -> r.getSettlementTrouble().startsWith(BooksWatch.LOST) ? 1 : 0),
        gauge(
            "clocks_disagree",
            "Whether closes wait for wall clocks to agree",
            owned,
            r -> r.getClockTrouble().isEmpty() ? 0 : 1),
        gauge(
            "lag_entries",
            "Committed entries that the slowest member lacks",
            owned,
            r -> r.getPeersList().stream().mapToLong(ReplicaStatus.Peer::getLag).max().orElse(0)),
        gauge(
            "members_missing",
            "Members that are silent or unproven",
            owned,
            r -> r.getPeersList().stream().filter(p -> !p.getActive() || !p.getProven()).count()));
  }

  private static GaugeSnapshot sickGateways(List<ReplicaStatus> owned) {
    var gauge =
        GaugeSnapshot.builder()
            .name("gavel_shard_sick_gateway")
            .help("A gateway that holds up closes, or has lost its lease");
    for (ReplicaStatus replica : owned) {
      for (SickGateway sick : replica.getSickGatewaysList()) {
        Labels labels =
            shard(replica)
                .add("gateway", sick.getGateway())
                .add("symptom", sick.getSymptom())
                .add("state", sick.getHoldsCloses() ? "holds_closes" : "lease_lost");
        gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(1).build());
      }
    }
    return gauge.build();
  }

  private static GaugeSnapshot gauge(String name, String help, long value) {
    return GaugeSnapshot.builder()
        .name("gavel_" + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value((double) value).build())
        .build();
  }

  private static GaugeSnapshot gauge(
      String name, String help, List<ReplicaStatus> replicas, ToLongFunction<ReplicaStatus> value) {
    var gauge = GaugeSnapshot.builder().name("gavel_shard_" + name).help(help);
    for (ReplicaStatus replica : replicas) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(shard(replica))
              .value((double) value.applyAsLong(replica))
              .build());
    }
    return gauge.build();
  }

  private static CounterSnapshot counter(
      String name, String help, List<ReplicaStatus> replicas, ToLongFunction<ReplicaStatus> value) {
    var counter = CounterSnapshot.builder().name("gavel_shard_" + name).help(help);
    for (ReplicaStatus replica : replicas) {
      counter.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(shard(replica))
              .value((double) value.applyAsLong(replica))
              .build());
    }
    return counter.build();
  }

  private static Labels shard(ReplicaStatus replica) {
    return Labels.of("shard", Integer.toString(replica.getShard()));
  }
}
