package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.ledger.settlement.Marks;
import gavel.ports.HouseCalls;
import gavel.ports.HouseCalls.Delivery;
import gavel.ports.HouseCalls.Target;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The URLs that the house gives. They share the cluster's receiver's health, and its books. */
final class HouseSystems {
  private final World world;
  private final Receiver receiver;
  private final Map<String, Boolean> sentToOwn = new HashMap<>();
  private final Set<Settlement> markedOwn = new HashSet<>();
  private final Set<Settlement> handedOver = new HashSet<>();
  private final Map<String, NavigableMap<Long, FeedEvent>> posted = new HashMap<>();

  HouseSystems(World world, Receiver receiver) {
    this.world = world;
    this.receiver = receiver;
  }

  /** What the webhook has taken of a sale, by position. */
  NavigableMap<Long, FeedEvent> posted(String sale) {
    return posted.computeIfAbsent(sale, _ -> new TreeMap<>());
  }

  /** The cluster's receiver or the house's own, as one node calls it. */
  private SettlementSink accounts(String node, boolean own) {
    return (shard, token, _, body, done) -> {
      Settlement sent = Messages.parse(Settlement.parser(), body);
      if (Marks.isMark(sent)) {
        Check.ONE_SETTLEMENT.require(
            own || markedOwn.contains(sent),
            () -> "handed over to a receiver that has not booked " + sent);
        receiver.deliver(
            node,
            shard,
            token,
            body,
            outcome -> {
              if (outcome == SettlementSink.Outcome.BOOKED) {
                (own ? markedOwn : handedOver).add(sent);
              }
              done.accept(outcome);
            });
        return;
      }
      Check.ONE_SETTLEMENT.require(
          !own || !handedOver.isEmpty(),
          () -> "the cluster's books show nothing of the receiver of " + sent);
      String charge = sent.getAdjusts().isEmpty() ? sent.getId() : sent.getAdjusts();
      Check.ONE_SETTLEMENT.require(
          sentToOwn.computeIfAbsent(charge, _ -> own) == own,
          () -> "sent to both receivers: " + sent);
      receiver.deliver(node, shard, token, body, done);
    };
  }

  SettlementSink clustersReceiver(String node) {
    return new SettlementSink() {
      @Override
      public void deliver(
          int shard, long token, long time, ByteString body, Consumer<Outcome> done) {
        accounts(node, false).deliver(shard, token, time, body, done);
      }

      @Override
      public OptionalLong latestBooking(int shard) throws IOException {
        return receiver.latestBooking(shard);
      }

      @Override
      public boolean hasHandOvers() {
        return !handedOver.isEmpty();
      }
    };
  }

  HouseCalls calledBy(String node) {
    return new HouseCalls() {
      @Override
      public String namedCluster() {
        return "";
      }

      @Override
      public String idOf(FeedEvent event) {
        return event.getSale() + "_" + event.getPosition();
      }

      @Override
      public @Nullable String refusal(String url) {
        return null;
      }

      @Override
      public SettlementSink accounts(String house, Target target) {
        return HouseSystems.this.accounts(node, true);
      }

      @Override
      public EventSink webhook(String house, String id, Target target) {
        return (event, _, done) -> post(event, done);
      }
    };
  }

  private void post(FeedEvent event, Consumer<Delivery> done) {
    Receiver.Health health = receiver.health;
    world.after(
        world.spread(1, health == Receiver.Health.SLOW ? 2000 : 5),
        () -> {
          if (health != Receiver.Health.DOWN && !event.hasLost()) {
            take(event);
          }
          boolean heard = health == Receiver.Health.UP || health == Receiver.Health.SLOW;
          done.accept(heard ? Delivery.TAKEN : new Delivery("no answer", 0));
        });
  }

  private void take(FeedEvent event) {
    var taken = posted(event.getSale());
    FeedEvent known = taken.putIfAbsent(event.getPosition(), event);
    Check.EVERY_EVENT.require(
        known == null ? taken.lastKey() == event.getPosition() : known.equals(event),
        () -> "the webhook was sent this out of order, or changed: " + event);
  }
}
