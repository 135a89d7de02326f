package gavel.gateway;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What a bid costs one lane. Its arguments are the command that starts the gateway's JVM. */
public final class Bench {
  private static final String SECRET = "only for a benchmark on loopback";
  private static final String SALE = "load-1a2b3c4d-hot";
  private static final int BIDS_A_WRITE = 500;
  private static final int BIDS_A_ROUND = Integer.getInteger("bids", 100_000);

  public static void main(String[] args) throws Exception {
    if (args[0].equals("gateway")) {
      serve(args[1]);
      return;
    }
    var owner = new StandInOwner();
    owner.lots.put(
        Topic.newBuilder().setSale(SALE).setLot("1").build(),
        LotView.newBuilder().setHouse("h").setSale(SALE).setLot("1").setVersion(1)
            .setEndsAt(System.currentTimeMillis()).build());
    var command = new ArrayList<>(List.of(args));
    command.addAll(List.of(Bench.class.getName(), "gateway", owner.listen(SECRET)));
    long began = System.nanoTime();
    Process gateway = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(gateway.inputReader().readLine()));
    System.out.printf("started in %d ms%n", (System.nanoTime() - began) / 1_000_000);
    List<BlockingStream> bidders = new ArrayList<>();
    for (int i = 0; i < 32; i++) {
      String token = new Tokens(List.of(SECRET)).issue("h", "b" + i, Role.BIDDER, Duration.ofHours(1));
      bidders.add(BlockingStream.open(address));
      bidders.getLast().send("{\"type\":\"auth\",\"token\":\"" + token + "\"}");
    }
    long amount = 10_000;
    for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
      long[] before = usage(gateway);
      for (int write = 0; write < BIDS_A_ROUND / BIDS_A_WRITE; write++) {
        String[] bids = new String[BIDS_A_WRITE];
        for (int i = 0; i < bids.length; i++, amount++) {
          bids[i] = "{\"type\":\"bid\",\"sale\":\"" + SALE + "\",\"lot\":\"1\",\"key\":\"k" + amount
              + "\",\"amount\":" + amount + "}";
        }
        BlockingStream bidder = bidders.get(write % bidders.size());
        bidder.send(bids);
        for (int receipts = 0; receipts < bids.length; ) {
          String message = bidder.receive();
          if (message.startsWith("{\"type\":\"error\"")) {
            throw new IllegalStateException(message);
          }
          receipts += message.startsWith("{\"type\":\"receipt\"") ? 1 : 0;
        }
      }
      long[] after = usage(gateway);
      System.out.printf(
          "a bid: lane %d ns, process %d ns, %d bytes allocated%n",
          (after[0] - before[0]) / BIDS_A_ROUND,
          (after[1] - before[1]) / BIDS_A_ROUND,
          (after[2] - before[2]) / BIDS_A_ROUND);
    }
    gateway.outputWriter().close();
    gateway.waitFor();
    System.exit(0);
  }

  private static long[] usage(Process gateway) throws Exception {
    gateway.outputWriter().append('\n').flush();
    return List.of(gateway.inputReader().readLine().split(" ")).stream().mapToLong(Long::parseLong).toArray();
  }

  /** Prints its port, and then what it has used so far for each line of input. */
  private static void serve(String owner) throws Exception {
    GatewayWarmUp.run(null);
    GatewayWarmUp.runOn(null, () -> {});
    var gateway = Gateway.start(GatewayWarmUp.config(owner, SECRET, 1, Limits.DEFAULT, null));
    long lane = Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("lane")).findAny().orElseThrow().threadId();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    System.out.println(gateway.address().getPort());
    while (System.in.read() >= 0) {
      System.out.println(threads.getThreadCpuTime(lane) + " " + system.getProcessCpuTime() + " "
          + threads.getThreadAllocatedBytes(lane));
    }
    System.exit(0);
  }
}
