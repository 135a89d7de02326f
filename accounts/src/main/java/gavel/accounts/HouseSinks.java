package gavel.accounts;

import gavel.ports.HouseCalls;
import gavel.ports.HouseCalls.Target;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.FeedEvent;
import java.net.InetAddress;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls the houses' own URLs, apart from the cluster's receiver and from one another. */
public final class HouseSinks implements HouseCalls, AutoCloseable {
  /** A sink that is forgotten finishes its calls, and its connections then close by themselves. */
  private static final int KEPT_SINKS = 4096;

  /** Makes an event's id and its body. */
  public record Rendering(Function<FeedEvent, String> id, Function<FeedEvent, byte[]> body) {}

  private record Name(String house, String webhook, Target target) {}

  private final HouseNetworks networks;
  private final Supplier<String> clusterId;
  private final String namedCluster;
  private final Rendering rendering;
  private final Duration timeout;
  private final Dialling settlements;

  /** Apart, so that a storm's events delay no settlement. */
  private final Dialling events;

  private final SequencedMap<Name, SettlementSink> accounts = new LinkedHashMap<>();
  private final SequencedMap<Name, EventSink> webhooks = new LinkedHashMap<>();

  /** Use it on one thread. */
  public HouseSinks(
      HouseNetworks networks,
      Supplier<List<X509Certificate>> authorities,
      Supplier<String> clusterId,
      String namedCluster,
      Rendering rendering,
      Duration timeout) {
    this(
        networks,
        InetAddress::getAllByName,
        authorities,
        clusterId,
        namedCluster,
        rendering,
        timeout);
  }

  HouseSinks(
      HouseNetworks networks,
      Dialling.Names names,
      Supplier<List<X509Certificate>> authorities,
      Supplier<String> clusterId,
      String namedCluster,
      Rendering rendering,
      Duration timeout) {
    this.timeout = timeout;
    this.namedCluster = namedCluster;
    this.networks = networks;
    this.clusterId = clusterId;
    this.rendering = rendering;
    settlements = new Dialling("house-accounts", networks.only(names), authorities);
    events = new Dialling("house-events", networks.only(names), authorities);
  }

  @Override
  public String namedCluster() {
    return namedCluster;
  }

  @Override
  public String idOf(FeedEvent event) {
    return rendering.id().apply(event);
  }

  @Override
  public @Nullable String refusal(String url) {
    return networks.refusal(url);
  }

  @Override
  public SettlementSink accounts(String house, Target target) {
    return kept(
        accounts,
        new Name(house, "", target),
        () ->
            new WebhookSink(
                house,
                URI.create(target.url()),
                target.secrets(),
                settlements,
                clusterId,
                "",
                timeout));
  }

  @Override
  public EventSink webhook(String house, String id, Target target) {
    return kept(
        webhooks,
        new Name(house, id, target),
        () -> new EventPoster(house, target, events, timeout, rendering, clusterId));
  }

  private static <T> T kept(SequencedMap<Name, T> sinks, Name name, Supplier<T> make) {
    T sink = sinks.computeIfAbsent(name, _ -> make.get());
    sinks.putLast(name, sink);
    if (sinks.size() > KEPT_SINKS) {
      sinks.pollFirstEntry();
    }
    return sink;
  }

  @Override
  public void close() {
    settlements.close();
    events.close();
  }
}
