package gavel.ledger.publishing;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Update;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which gateways watch which of a shard's lots. It is empty except on the owner. */
public final class Watches implements AuctionMachine.Listener {
  /** The heap that a topic takes beside its names, and that each of its gateways adds. */
  private static final int TOPIC_BYTES = 500;

  private static final int GATEWAY_BYTES = 140;

  /** More topics than this that change together are passed to their gateways over several turns. */
  private static final int TOPICS_AT_ONCE = 256;

  /** Likewise for sales. */
  static final int SALES_AT_ONCE = 32;

  private final int shard;
  private final Publisher publisher;
  private final Map<String, Map<String, Watch>> bySale = new LinkedHashMap<>();
  private final Map<String, Long> bytesBySale = new HashMap<>();

  /** The sales whose watches have yet to hear of a change to them all. */
  private Deque<String> unmarked = new ArrayDeque<>();

  private @Nullable AuctionMachine auction;
  private Runnable onSettlement = () -> {};
  private long fencingToken;
  private int clearings;

  /** One topic. Its update is encoded when a gateway is about to be sent it, once a version. */
  final class Watch {
    private final Topic topic;
    private final Set<Publisher.Gateway> gateways = new LinkedHashSet<>();
    private final int madeAfter = clearings;
    private @Nullable Message update;

    private Watch(Topic topic) {
      this.topic = topic;
    }

    /** The newest state, or null if there is none to send. */
    @Nullable Message update() {
      if (isEnded()) {
        return null;
      }
      if (update == null && !gateways.isEmpty()) {
        ByteString view = view(topic);
        if (!view.isEmpty() && !view.equals(AuctionMachine.PACK_MISSING)) {
          var body =
              Update.newBuilder().setShard(shard).setFencingToken(fencingToken).setTopic(topic);
          update = Message.newBuilder().setUpdate(body.setView(view)).build();
          publisher.encoded(this);
        }
      }
      return update;
    }

    private boolean isEnded() {
      return madeAfter != clearings;
    }

    /** Has its gateways forget one that has ended, and returns how many they were. */
    int drop() {
      gateways.forEach(gateway -> gateway.forget(this));
      return gateways.size();
    }

    void forgetUpdate() {
      update = null;
    }

    /** Returns how many gateways are now owed it. */
    int changed() {
      update = null;
      gateways.forEach(gateway -> publisher.owe(gateway, this));
      return gateways.size();
    }

    private int ownBytes() {
      return TOPIC_BYTES + topic.getSerializedSize();
    }

    void remove(Publisher.Gateway gateway) {
      gateway.forget(this);
      if (gateways.remove(gateway) && !isEnded()) {
        charge(topic.getSale(), -GATEWAY_BYTES - (gateways.isEmpty() ? ownBytes() : 0));
      }
      Map<String, Watch> lots = bySale.get(topic.getSale());
      if (gateways.isEmpty() && lots != null && lots.remove(topic.getLot(), this)) {
        bySale.remove(topic.getSale(), Map.of());
      }
    }
  }

  public Watches(int shard, Publisher publisher) {
    this.shard = shard;
    this.publisher = publisher;
  }

  /** Starts publishing for a new owner. */
  public void serve(AuctionMachine auction, long fencingToken, Runnable onSettlement) {
    this.auction = auction;
    this.fencingToken = fencingToken;
    this.onSettlement = onSettlement;
  }

  /** Ends every subscription, as the owner's token has ended. */
  public void clear() {
    publisher.dropSoon(
        List.copyOf(bySale.values()).stream().map(lots -> lots.values().iterator()).toList());
    clearings++;
    bySale.clear();
    bytesBySale.values().forEach(bytes -> publisher.chargeWatches(-bytes));
    bytesBySale.clear();
    auction = null;
    onSettlement = () -> {};
  }

  /** Returns false if the node, or the sale's share of it, has no room for another watch. */
  public boolean add(
      Topic topic, Publisher.Gateway gateway, boolean missing, boolean forStrangers) {
    Watch watch = lotsOf(topic.getSale()).get(topic.getLot());
    if (gateway.isClosed() || (watch != null && watch.gateways.contains(gateway))) {
      return true;
    }
    if (!publisher.hasRoomForWatches(
        bytesBySale.getOrDefault(topic.getSale(), 0L), missing, forStrangers)) {
      return false;
    }
    if (watch == null) {
      watch = new Watch(topic);
      bySale
          .computeIfAbsent(topic.getSale(), _ -> new LinkedHashMap<>())
          .put(topic.getLot(), watch);
      charge(topic.getSale(), watch.ownBytes());
    }
    watch.gateways.add(gateway);
    gateway.remember(watch);
    charge(topic.getSale(), GATEWAY_BYTES);
    return true;
  }

  /** As {@link Publisher#catchUp}. */
  public boolean catchUp(Publisher.Gateway gateway) {
    return publisher.catchUp(gateway) && unmarked.isEmpty();
  }

  private void charge(String sale, long bytes) {
    bytesBySale.merge(sale, bytes, (held, more) -> held + more == 0 ? null : held + more);
    publisher.chargeWatches(bytes);
  }

  public void remove(Topic topic, Publisher.Gateway gateway) {
    Watch watch = lotsOf(topic.getSale()).get(topic.getLot());
    if (watch != null) {
      watch.remove(gateway);
    }
  }

  /**
   * Whether no watch of a sale may begin. That can be so only from the start of an owner's term.
   */
  public boolean areWithheld(String sale) {
    return auction != null && auction.holdsSale(sale);
  }

  /**
   * A topic's LotView, or no bytes if there is no such lot, or {@link AuctionMachine#PACK_MISSING}.
   */
  public ByteString view(Topic topic) {
    ByteString view = auction == null ? null : auction.view(topic.getSale(), topic.getLot());
    return view == null ? ByteString.EMPTY : view;
  }

  @Override
  public void lotChanged(String sale, String lot) {
    Watch watch = lotsOf(sale).get(lot);
    if (watch != null) {
      watch.changed();
    }
  }

  @Override
  public void saleChanged(String sale) {
    Map<String, Watch> lots = lotsOf(sale);
    lots.values().forEach(lots.size() > TOPICS_AT_ONCE ? publisher::changeSoon : Watch::changed);
  }

  @Override
  public void everythingChanged() {
    boolean isMarking = !unmarked.isEmpty();
    unmarked = new ArrayDeque<>(bySale.keySet());
    if (!isMarking) {
      markSome();
    }
  }

  private void markSome() {
    for (int sales = 0; sales < SALES_AT_ONCE && !unmarked.isEmpty(); sales++) {
      saleChanged(unmarked.remove());
    }
    if (!unmarked.isEmpty()) {
      publisher.inNextTurn(this::markSome);
    }
  }

  @Override
  public void settlementCreated() {
    onSettlement.run();
  }

  private Map<String, Watch> lotsOf(String sale) {
    return bySale.getOrDefault(sale, Map.of());
  }
}
