package gavel.load.wire;

import gavel.client.Backoff;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;

/** What all the clients of a worker share. A gateway is named by its index. */
public record Network(
    Reactor reactor, List<InetSocketAddress> gateways, Messages messages, SplittableRandom random) {

  /** When to try again, after some failures in a row. */
  public long backoff(int failures) {
    return reactor.now() + Backoff.DEFAULT.after(failures, random).toNanos() / 1000;
  }

  /** Any gateway but the given one, unless it is the only one. */
  public int another(int gateway) {
    return another(List.of(gateway));
  }

  /** Any gateway that has not been tried, unless all have. */
  public int another(List<Integer> tried) {
    int gateway;
    do {
      gateway = random.nextInt(gateways.size());
    } while (tried.contains(gateway) && tried.size() < gateways.size());
    return gateway;
  }
}
