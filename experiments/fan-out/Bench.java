package gavel.gateway;

import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/** Runs a stand-in owner ({@code owner}), or one lane ({@code gateway PORT OWNER WARM_UP}). */
public final class Bench {
  private static final String SECRET = "only for a benchmark on loopback";

  public static void main(String[] args) throws Exception {
    if (args[0].equals("owner")) {
      var owner = new StandInOwner();
      owner.lots.put(
          Topic.newBuilder().setSale("s").setLot("1").build(),
          LotView.newBuilder()
              .setHouse("h")
              .setSale("s")
              .setLot("1")
              .setTitle("A George III mahogany chest")
              .setVersion(1)
              .setEndsAt(System.currentTimeMillis())
              .build());
      System.out.println("ready " + owner.listen(SECRET));
      return;
    }
    List<String> secrets = List.of(SECRET);
    var listen = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1]));
    boolean warmUp = Boolean.parseBoolean(args[3]);
    Gateway.start(
        new GatewayConfig(
            "bench", listen, List.of(args[2]), secrets, "", secrets, List.of(), 1, null, true, false,
            List.of(), Limits.DEFAULT, warmUp, Balancer.NONE));
    System.out.println("ready " + new Tokens(secrets).issue("h", "b", Role.BIDDER, Duration.ofHours(1)));
  }
}
