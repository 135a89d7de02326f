package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Update;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which gateways watch which of a shard's lots. It is empty except on the owner. */
final class Watches implements AuctionMachine.Listener {
  private final int shard;
  private final Publisher publisher;
  private final Map<String, Map<String, Watch>> bySale = new LinkedHashMap<>();
  private @Nullable AuctionMachine auction;
  private Runnable onSettlement = () -> {};
  private long token;

  /** One topic. Its update is encoded when a gateway is about to be sent it, once a version. */
  final class Watch {
    private final Topic topic;
    private final Set<Publisher.Gateway> gateways = new LinkedHashSet<>();
    private @Nullable Message update;

    private Watch(Topic topic) {
      this.topic = topic;
    }

    /** The newest state, or null if there is none to send. */
    @Nullable Message update() {
      if (update == null && !gateways.isEmpty()) {
        ByteString view = view(topic);
        if (!view.isEmpty()) {
          var body = Update.newBuilder().setShard(shard).setToken(token).setTopic(topic);
          update = Message.newBuilder().setUpdate(body.setView(view)).build();
        }
      }
      return update;
    }

    private void changed() {
      update = null;
      gateways.forEach(gateway -> publisher.owe(gateway, this));
    }

    void remove(Publisher.Gateway gateway) {
      gateway.forget(this);
      gateways.remove(gateway);
      Map<String, Watch> lots = bySale.get(topic.getSale());
      if (gateways.isEmpty() && lots != null && lots.remove(topic.getLot(), this)) {
        bySale.remove(topic.getSale(), Map.of());
      }
    }
  }

  Watches(int shard, Publisher publisher) {
    this.shard = shard;
    this.publisher = publisher;
  }

  /** Starts publishing for a new owner. */
  void serve(AuctionMachine auction, long token, Runnable onSettlement) {
    this.auction = auction;
    this.token = token;
    this.onSettlement = onSettlement;
  }

  /** Ends every subscription, as the owner's token has ended. */
  void clear() {
    for (Map<String, Watch> lots : bySale.values()) {
      for (Watch watch : lots.values()) {
        watch.gateways.forEach(gateway -> gateway.forget(watch));
      }
    }
    bySale.clear();
    auction = null;
    onSettlement = () -> {};
  }

  void add(Topic topic, Publisher.Gateway gateway) {
    Watch watch =
        bySale
            .computeIfAbsent(topic.getSale(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(topic.getLot(), _ -> new Watch(topic));
    watch.gateways.add(gateway);
    gateway.remember(watch);
  }

  void remove(Topic topic, Publisher.Gateway gateway) {
    Watch watch = lotsOf(topic.getSale()).get(topic.getLot());
    if (watch != null) {
      watch.remove(gateway);
    }
  }

  /** A topic's LotView, or no bytes if there is no such lot. */
  ByteString view(Topic topic) {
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
    lotsOf(sale).values().forEach(Watch::changed);
  }

  @Override
  public void everythingChanged() {
    bySale.keySet().forEach(this::saleChanged);
  }

  @Override
  public void settlementCreated() {
    onSettlement.run();
  }

  private Map<String, Watch> lotsOf(String sale) {
    return bySale.getOrDefault(sale, Map.of());
  }
}
