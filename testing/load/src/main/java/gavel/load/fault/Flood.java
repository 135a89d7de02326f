package gavel.load.fault;

import gavel.client.Json;
import gavel.load.plan.Lot;
import gavel.load.plan.Target;
import gavel.load.staff.Catalogue;
import gavel.load.wire.Reactor;
import gavel.load.wire.Say;
import gavel.load.wire.StreamSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.TreeMap;

/**
 * One broken client that sends bids under new keys as fast as the gateways take them. It bids on a
 * lot of its own in the hot sale, so it shares the hot lot's log but stays out of its history.
 */
final class Flood {
  /** Unanswered bids on each connection: far more than a gateway will read ahead. */
  private static final int WINDOW = 20_000;

  private final Stage stage;
  private final Lot lot;
  private final String token;
  private final Map<String, Integer> answers = new TreeMap<>();
  private int sent;

  private Flood(Stage stage, Lot lot, String token) {
    this.stage = stage;
    this.lot = lot;
    this.token = token;
  }

  static Fault.Script prepare(Stage stage) throws IOException, InterruptedException {
    Lot lot = new Lot(-1, stage.hotSale(), "flooded", 100, 0, 0, false);
    new Catalogue(stage.staff).createSideLot(lot);
    Flood flood = new Flood(stage, lot, stage.staff.token("flood"));
    return _ -> flood.play();
  }

  private void play() throws IOException, InterruptedException {
    stage.waitUntil(0);
    Target target = stage.cluster.target("");
    Reactor reactor = new Reactor(stage.clock, 100, target);
    var sockets =
        target.addresses().stream().map(gateway -> new Hose(reactor, gateway).socket).toList();
    reactor.runUntil(() -> stage.now() >= stage.workload.plan().micros());
    sockets.forEach(StreamSocket::close);
    stage.musts().figure("flood_sent", sent);
    stage.musts().figure("flood_answers", answers);
    stage.musts().errorsOnly();
  }

  private final class Hose implements StreamSocket.Listener {
    final StreamSocket socket;

    Hose(Reactor reactor, InetSocketAddress gateway) {
      socket = StreamSocket.open(reactor, gateway, 0, this);
    }

    @Override
    public void opened() {
      socket.send(Say.auth(token));
      for (int i = 0; i < WINDOW; i++) {
        bid();
      }
    }

    private void bid() {
      socket.send(Say.bid(lot, "f" + sent++, 1, false));
    }

    @Override
    public void message(byte[] data, int from, int to) {
      String code = Json.MAPPER.readTree(data, from, to - from).path("code").asString("");
      answers.merge(code, 1, Integer::sum);
      bid();
    }

    @Override
    public void lost() {
      answers.merge("disconnected", 1, Integer::sum);
    }
  }
}
