package gavel.simulator;

import gavel.ports.Deadlines;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Works out from the messages that were delivered, and not from an owner's state, how long an end
 * had to wait for the cluster's last gateway.
 */
final class StragglerWaits implements SimNetwork.Tap {
  private static final long LONGEST_MILLIS = 1300;

  /**
   * @param toWorld what to add to the watermark's times
   */
  private record Word(long at, SimProcess sender, String ledger, Watermark mark, long toWorld) {
    boolean vouchesFor(String sale, long end) {
      long through = mark.getHeartbeat();
      through = mark.hasLocating() ? Math.min(through, mark.getLocating()) : through;
      for (Watermark.Shard shard : mark.getShardsList()) {
        through = Math.min(through, shard.getOldestBySaleOrDefault(sale, through));
      }
      for (Watermark.Unrouted bids : mark.getUnroutedList()) {
        through = bids.getSale().equals(sale) ? Math.min(through, bids.getOldest()) : through;
      }
      return through + toWorld + Deadlines.SLACK >= end;
    }
  }

  private final Cluster cluster;
  private final String sick;
  private final Map<Long, List<Word>> byLane = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, String>> owners = new HashMap<>();

  StragglerWaits(Cluster cluster) {
    this.cluster = cluster;
    sick = cluster.gateways.getLast().process.name;
  }

  @Override
  public void delivered(String from, String to, Message message) {
    if (message.getRelayed().getMessage().hasWatermark()
        && message.getRelayed().getGateway().equals(sick)) {
      delivered(sick, to, message.getRelayed().getMessage());
    }
    long now = cluster.network.world.time();
    for (GatewayHeartbeat.Owned owned : message.getHeartbeat().getOwnedList()) {
      owners.computeIfAbsent(owned.getShard(), _ -> new TreeMap<>()).put(now, from);
    }
    if (message.hasWatermark() && from.equals(sick)) {
      Machine ledger =
          cluster.machines.stream().filter(it -> it.name.equals(to)).findFirst().orElseThrow();
      long clock = Objects.requireNonNull(ledger.running()).process().millis();
      byLane
          .computeIfAbsent(message.getWatermark().getLane(), _ -> new ArrayList<>())
          .add(
              new Word(
                  now,
                  cluster.gateways.getLast().process,
                  to,
                  message.getWatermark(),
                  now - clock));
    }
  }

  /**
   * It is 0 unless the sale had bidders there, by the last that the owner had heard. It lasts until
   * the lanes vouched for the end. One that had died needed no wait.
   */
  long needed(String sale, int shard, long end) {
    String owner = Objects.requireNonNull(owners.get(shard)).floorEntry(end).getValue();
    boolean hasBidders = false;
    long wait = 0;
    for (List<Word> all : byLane.values()) {
      List<Word> words = all.stream().filter(word -> word.ledger.equals(owner)).toList();
      List<Word> lately =
          words.stream().filter(it -> it.at > end - Deadlines.IN_USE && it.at <= end).toList();
      if (!lately.isEmpty() && (words.getLast().at > end || words.getLast().sender.isAlive())) {
        hasBidders |= lately.getLast().mark.getSalesInUseList().contains(sale);
        var vouched = words.stream().filter(word -> word.vouchesFor(sale, end)).findFirst();
        wait = Math.max(wait, vouched.map(word -> word.at - end).orElse(LONGEST_MILLIS));
      }
    }
    return hasBidders ? Math.min(wait, LONGEST_MILLIS) : 0;
  }
}
