package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.directory.Shards;
import gavel.ports.ObjectStore;
import gavel.protocol.Epoch;
import gavel.protocol.archive.LoadReport;
import gavel.protocol.archive.Remarks;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.directory.SalePlacement;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The clusters in a store, and the restores that lead from one to the next. Every call blocks. */
public final class ClusterLineage {
  /** What the archive holds does not allow what was asked. */
  public static final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    Refusal(String message) {
      super(message);
    }
  }

  /** A plan, and the name under which nodes find it. */
  public record Claim(String name, RestorePlan plan) {}

  private final ObjectStore store;

  public ClusterLineage(ObjectStore store) {
    this.store = store;
  }

  /** By each cluster that has begun to archive, the one that it was restored from, or "". */
  private Map<String, String> parents() throws IOException {
    Map<String, String> parents = new TreeMap<>();
    for (String name : store.list(ObjectNames.CLUSTERS)) {
      String[] ids = ObjectNames.fields(name);
      parents.put(ids[0], ids[1]);
    }
    return parents;
  }

  /**
   * The cluster from which no other has gone on, among those that descend from a pinned one, or
   * any.
   */
  public String latest(String pinned) throws IOException {
    String latest = latest(pinned, parents());
    if (!pinned.isEmpty() && !latest.equals(named(pinned))) {
      throw several(List.of(named(pinned), latest));
    }
    return latest;
  }

  /**
   * That cluster, or the last that was restored from its archive. A backup's copies do not count.
   */
  public String named(String cluster) throws IOException {
    Map<String, String> parents = parents();
    for (var child : parents.entrySet()) {
      if (store.list(new ObjectNames(child.getKey()).reports(), "", 1).isEmpty()) {
        child.setValue("");
      }
    }
    return latest(cluster, parents);
  }

  private static Refusal several(List<String> clusters) {
    return new Refusal(
        "the archive holds several clusters, so name one with --cluster: "
            + String.join(", ", clusters));
  }

  private static String latest(String ancestor, Map<String, String> parents) throws Refusal {
    List<String> last = new ArrayList<>(parents.keySet());
    last.removeAll(parents.values());
    last.removeIf(id -> !ancestor.isEmpty() && !descends(id, ancestor, parents));
    if (last.isEmpty()) {
      throw new Refusal(
          ancestor.isEmpty()
              ? "no cluster has archived there"
              : "cluster " + ancestor + " has not archived there");
    }
    if (last.size() > 1) {
      throw several(last);
    }
    return last.getFirst();
  }

  private static boolean descends(String id, String ancestor, Map<String, String> parents) {
    return Stream.iterate(id, it -> !it.isEmpty(), it -> parents.getOrDefault(it, ""))
        .limit(parents.size() + 1L)
        .anyMatch(ancestor::equals);
  }

  /** The latest in which any cluster has archived its directory here. */
  public long lastEpoch() throws IOException {
    long last = 0;
    for (String cluster : parents().keySet()) {
      for (String run : store.list(new ObjectNames(cluster).runs(Shards.DIRECTORY))) {
        last = Math.max(last, Epoch.of(ObjectNames.tokenOfRun(run)));
      }
    }
    return last;
  }

  /** The last restore of a cluster. Any earlier one has been shut out. */
  public Optional<Claim> lastClaim(String cluster) throws IOException {
    List<String> names = store.list(new ObjectNames(cluster).restores());
    return names.isEmpty() ? Optional.empty() : Optional.of(read(names.getLast()));
  }

  public Claim read(String name) throws IOException {
    return new Claim(name, RestorePlan.parseFrom(store.get(name)));
  }

  /** The plan that made a cluster, if one did. */
  Optional<RestorePlan> originOf(String cluster) throws IOException {
    String parent = parents().getOrDefault(cluster, "");
    return parent.isEmpty()
        ? Optional.empty()
        : lastClaim(parent).map(Claim::plan).filter(it -> it.getClusterId().equals(cluster));
  }

  public boolean isSealed(String cluster) throws IOException {
    return Controls.read(store, new ObjectNames(cluster)).isSealed();
  }

  /** Asks through the store whether the cluster is at work there. It looks every few seconds. */
  public String call(String cluster, RandomGenerator random) throws IOException {
    String id = ObjectNames.hex(random.nextLong());
    Controls.call(store, new ObjectNames(cluster), id);
    return id;
  }

  public boolean isAnswered(String cluster, String call) throws IOException {
    return Controls.read(store, new ObjectNames(cluster)).isAnswered(call);
  }

  /** Shuts out a cluster's owners, and the cluster of an earlier claim that this one replaces. */
  public void seal(String cluster, Optional<Claim> replaced) throws IOException {
    var names = new ObjectNames(cluster);
    Controls.seal(store, names);
    if (Controls.seal(store, names)) {
      throw new Refusal(
          "the store overwrites an object when it is asked only to create one, so it could not"
              + " keep two restores apart");
    }
    if (replaced.isPresent()) {
      String rival = replaced.get().plan().getClusterId();
      Controls.seal(store, new ObjectNames(rival));
      if (parents().containsKey(rival)) {
        throw new Refusal(
            "cluster %s began just now, and is sealed; restore again, to go on from it"
                .formatted(rival));
      }
    }
  }

  /** Makes a plan the one that follows {@code replaced}, unless a rival's already does. */
  public Claim claim(RestorePlan plan, Optional<Claim> replaced) throws IOException {
    long number =
        replaced.map(it -> ObjectNames.parse(ObjectNames.fields(it.name())[0]) + 1).orElse(1L);
    String name = new ObjectNames(plan.getParentId()).restore(number);
    Controls.adopt(store, new ObjectNames(plan.getClusterId()), plan.getArchive());
    store.create(name, plan.toByteString());
    // The store's own answer may be to a repeat of this very request.
    Claim winner = read(name);
    if (!winner.plan().equals(plan)) {
      throw rival(winner);
    }
    return winner;
  }

  public static Refusal rival(Claim claim) {
    RestorePlan plan = claim.plan();
    return new Refusal(
        ("another restore claimed this archive at %s, as cluster %s on %s; go on with that one, or"
                + " if it is given up, add --take-over")
            .formatted(
                Instant.ofEpochMilli(plan.getTime()), plan.getClusterId(), plan.getTarget()));
  }

  /** Says that a node has loaded its shards, and what they know that the directory may not. */
  public void report(RestorePlan plan, String node, LoadReport report) throws IOException {
    store.create(new ObjectNames(plan.getClusterId()).report(node), report.toByteString());
  }

  /** Leaves what a node has to tell the operator, before it joins the restored cluster. */
  public void remark(RestorePlan plan, String node, Collection<String> lines) throws IOException {
    if (!lines.isEmpty()) {
      store.create(
          new ObjectNames(plan.getClusterId()).remarks(node),
          Remarks.newBuilder().addAllLines(lines).build().toByteString());
    }
  }

  /** Those of all nodes, each once. */
  public Set<String> remarks(RestorePlan plan) throws IOException {
    Set<String> lines = new LinkedHashSet<>();
    for (String name : store.list(new ObjectNames(plan.getClusterId()).remarks())) {
      lines.addAll(Remarks.parseFrom(store.get(name)).getLinesList());
    }
    return lines;
  }

  /** All the reports as one, once every node has reported. */
  public Optional<LoadReport> reports(RestorePlan plan) throws IOException {
    if (isSealed(plan.getClusterId())) {
      throw new Refusal("another restore has taken over from this one");
    }
    List<String> names = store.list(new ObjectNames(plan.getClusterId()).reports());
    if (names.size() < plan.getNodesCount()) {
      return Optional.empty();
    }
    Set<SalePlacement> sales = new LinkedHashSet<>();
    LoadReport.Builder all = LoadReport.newBuilder();
    for (ByteString content : store.get(names)) {
      LoadReport report = LoadReport.parseFrom(content);
      sales.addAll(report.getSalesList());
      all.addAllHouses(report.getHousesList());
    }
    return Optional.of(all.addAllSales(sales).build());
  }
}
