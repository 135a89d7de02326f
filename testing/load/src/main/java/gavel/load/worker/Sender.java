package gavel.load.worker;

import gavel.client.GavelClient;
import gavel.load.page.Page;
import gavel.load.wire.Network;
import java.util.List;

/** What sends one bidder's bids over HTTP. */
sealed interface Sender {
  String request(Sending sending, int gateway);

  /** The gateway through which to try a bid that these have not answered. */
  int another(List<Integer> tried);

  /** How long an unanswered bid waits for each copy. */
  long copyAfterMicros();

  /** A program that sends no more than the API requires. */
  record Program(Network network, String token) implements Sender {
    @Override
    public String request(Sending sending, int gateway) {
      return sending.httpRequest(network.gateways().get(gateway).getHostString(), token);
    }

    @Override
    public int another(List<Integer> tried) {
      return network.another(tried);
    }

    @Override
    public long copyAfterMicros() {
      return GavelClient.COPY_AFTER.toNanos() / 1000;
    }
  }

  /** A page in a browser. */
  record OnPage(Page page) implements Sender {
    @Override
    public String request(Sending sending, int gateway) {
      return page.bid(gateway, sending.lot, sending.key, sending.amount(), sending.bid().max());
    }

    @Override
    public int another(List<Integer> tried) {
      return page.another(tried);
    }

    @Override
    public long copyAfterMicros() {
      return page.copyAfterMicros();
    }
  }
}
