package gavel.ports;

import gavel.protocol.auction.FeedEvent;
import gavel.protocol.house.Endpoint;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The way out to the URLs that houses give. Each has its own share of calls. None blocks. */
public interface HouseCalls {
  /** A URL, and the secrets that sign what is sent there. */
  record Target(String url, List<String> secrets) {
    public static Target of(Endpoint endpoint, long time) {
      return new Target(
          endpoint.getUrl(),
          time < endpoint.getFormerUntil()
              ? List.of(endpoint.getSecret(), endpoint.getFormerSecret())
              : List.of(endpoint.getSecret()));
    }

    /** A former accounts system may have kept its secret, or have been given the present one's. */
    public static Target of(Endpoint accounts, Endpoint present, long time) {
      return new Target(
          accounts.getUrl(),
          Stream.of(accounts, present)
              .flatMap(it -> of(it, time).secrets.stream())
              .filter(secret -> !secret.isEmpty())
              .distinct()
              .toList());
    }

    /** Leaves out the secrets, and the URL, which may hold one. */
    @Override
    public String toString() {
      return "a house's URL";
    }
  }

  /** The id of the cluster that this node's operator says may call houses, or "". */
  String namedCluster();

  /** The id under which an event is sent. */
  String idOf(FeedEvent event);

  /**
   * Why a house may not give this URL, beginning with "url", or null. A host's name is judged only
   * when it is looked up, for each connection.
   */
  @Nullable String refusal(String url);

  /** A house's own accounts system. */
  SettlementSink accounts(String house, Target target);

  EventSink webhook(String house, String id, Target target);

  /** Where one webhook's events go. */
  interface EventSink {
    /** Makes one attempt at this time, in Unix milliseconds. It calls back once, on any thread. */
    void post(FeedEvent event, long time, Consumer<Delivery> done);
  }

  /**
   * How an attempt ended.
   *
   * @param failure empty if the event was taken
   * @param retryAfterMillis how long the receiver asks to be left alone
   */
  record Delivery(String failure, long retryAfterMillis) {
    public static final Delivery TAKEN = new Delivery("", 0);
    public static final Delivery GONE =
        new Delivery(
            "HTTP 410; it is not called again until its PUT is repeated", Long.MAX_VALUE / 2);
  }
}
