import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.cli.Secrets;
import gavel.client.Backoff;
import gavel.gateway.ClusterFinder;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.wire.Topic;
import gavel.routing.Cell;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.routing.Watcher;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Loads ledgers as many gateway lanes would, without the gateways: each lane is a real router with
 * its own links, which watches the lots and sends its share of an open-loop storm. A bid that fails
 * is sent again, with the client's back-off. A third of the requests repeat a recent bid. A single
 * link keeps its order, so there bidders take turns, nothing is repeated and every bid is accepted.
 *
 * <p>Usage: {@code Links SECRETS SEED PIDS LINKS:RATE[:SECONDS[:SALES]]...}. PIDS are the ledgers',
 * with commas between them.
 */
public final class Links {
  private static final int THREADS = Integer.getInteger("threads", 2);
  private static final boolean BROADCASTERS = Boolean.getBoolean("broadcasters");
  private static final int CLOSES = Integer.getInteger("closes", 0);
  private static final boolean READS = Boolean.getBoolean("reads");
  private static final int BIDDERS = 20_000;
  private static final int RECENT_BIDS = 10_000;
  private static final int TURN_BIDS = 250;
  private static final long GIVE_UP_NANOS = 20_000_000_000L;

  private record Lane(NettyLoop loop, NettyNetwork network, Router router) {}

  private final List<Lane> lanes = new ArrayList<>();
  private final List<String> sales = new ArrayList<>();
  private final Histogram micros = new ConcurrentHistogram(3);
  private final LongAdder accepted = new LongAdder();
  private final LongAdder answeredInStorm = new LongAdder();
  private final LongAdder errors = new LongAdder();
  private final LongAdder timedOut = new LongAdder();
  private final LongAdder ended = new LongAdder();
  private final Histogram errorMicros = new ConcurrentHistogram(3);
  private final Histogram updateMicros = new ConcurrentHistogram(3);
  private volatile long bidsInAll;
  private long start;
  private long end;

  public static void main(String[] args) throws Exception {
    var threads = Sockets.loops("lanes", THREADS);
    List<NettyLoop> loops = new ArrayList<>();
    threads.forEach(_ -> loops.add(new NettyLoop(threads.next())));
    List<String> secrets = Secrets.read(Path.of(args[0])).cluster();
    var self = new Identity("links", Link.Role.GATEWAY, "", secrets, new OwnCluster(""));
    ClusterFinder.start(loops.getFirst(), self, List.of(args[1]));
    for (String storm : List.of(args).subList(3, args.length)) {
      String[] given = storm.split(":");
      var run = new Links();
      for (int i = 0; i < Integer.parseInt(given[0]); i++) {
        NettyLoop loop = loops.get(i % THREADS);
        var network = new NettyNetwork(loop, self);
        Cell cell = BROADCASTERS && i > 0 ? Cell.ofBroadcaster("") : Cell.NONE;
        run.lanes.add(new Lane(loop, network, new Router(loop, network, List.of(args[1]), i + 1, cell)));
      }
      run.openSales(given.length > 3 ? Integer.parseInt(given[3]) : 1);
      int seconds = given.length > 2 ? Integer.parseInt(given[2]) : 3;
      run.storm(storm, Long.parseLong(given[1]), seconds, args[2].split(","));
      run.lanes.forEach(lane -> lane.network().close());
    }
    System.exit(0);
  }

  /** One bidder leaves a maximum that nobody reaches, so every bid that tops the price is taken. */
  private void openSales(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      String sale = "sale-" + UUID.randomUUID().toString().substring(0, 8);
      sales.add(sale);
      var terms =
          SaleTerms.newBuilder()
              .setTitle(sale)
              .setCurrency("GBP")
              .setRegistration(SaleTerms.Admission.OPEN)
              .addIncrements(SaleTerms.Increment.newBuilder().setStep(1));
      var lot =
          LotSpec.newBuilder()
              .setLot("1")
              .setTitle("A walnut bureau")
              .setOpening(1)
              .setEndsAt(System.currentTimeMillis() + 3_600_000);
      var unbeatable = Bid.newBuilder().setLot("1").setAmount(1L << 50).setKind(BidKind.MAX);
      commit(command(sale, Actor.Role.ADMIN, "staff", "sale").setPutSale(terms));
      commit(command(sale, Actor.Role.ADMIN, "staff", "lot").setPutLot(lot));
      commit(command(sale, Actor.Role.BIDDER, "rich", "max").setBid(unbeatable));
      Topic topic = Topic.newBuilder().setSale(sale).setLot("1").build();
      lanes.forEach(lane -> lane.loop().execute(() -> lane.router().watch(topic, new Timed())));
      if (BROADCASTERS) {
        lanes.stream().skip(1).forEach(lane -> lane.loop().execute(() -> lane.router().invitations().want(sale)));
      }
    }
    // A broadcaster takes a lease once it has been well for 5 s.
    Thread.sleep(BROADCASTERS ? 7000 : 2000);
    long first = System.currentTimeMillis() + 2000;
    for (int i = 0; i < CLOSES; i++) {
      var lot = LotSpec.newBuilder().setLot("c" + i).setTitle("A chair").setOpening(1).setEndsAt(first + 100 * i);
      commit(command(sales.getFirst(), Actor.Role.ADMIN, "staff", "c" + i).setPutLot(lot));
    }
    Thread.sleep(CLOSES == 0 ? 0 : Math.max(0, first - System.currentTimeMillis()));
  }

  private void commit(Command.Builder command) {
    Lane lane = lanes.getFirst();
    var outcome = new CompletableFuture<Outcome<ByteString>>();
    ByteString bytes = command.build().toByteString();
    lane.loop().execute(() -> lane.router().create(command.getSale(), "h", bytes, outcome::complete));
    if (outcome.join() instanceof Outcome.Failed) {
      commit(command);
    }
  }

  private void storm(String name, long rate, int seconds, String[] pids) throws Exception {
    long bids = rate * seconds;
    start = System.nanoTime() + 100_000_000;
    end = start + seconds * 1_000_000_000L;
    bidsInAll = bids;
    int senders = Math.min(THREADS, lanes.size());
    for (int i = 0; i < senders; i++) {
      var sender = new Sender(i, senders, bids);
      lanes.get(i).loop().execute(sender);
    }
    Thread.sleep(Duration.ofNanos(start - System.nanoTime()));
    List<Map<String, Long>> before = new ArrayList<>();
    for (String pid : pids) {
      before.add(cpuNanos(pid));
    }
    Thread.sleep(Duration.ofNanos(end - System.nanoTime()));
    List<Map<String, Long>> percent = new ArrayList<>();
    for (int i = 0; i < pids.length; i++) {
      Map<String, Long> used = cpuNanos(pids[i]);
      Map<String, Long> earlier = before.get(i);
      used.replaceAll((thread, now) -> (now - earlier.getOrDefault(thread, 0L)) / seconds / 10_000_000);
      used.values().removeIf(share -> share < 3);
      percent.add(used);
    }
    percent.sort((a, b) -> Long.compare(b.getOrDefault("all", 0L), a.getOrDefault("all", 0L)));
    while (ended.sum() < bids) {
      Thread.sleep(20);
    }
    System.out.printf(
        "%s p50=%.1f p99=%.1f max=%.0f ms; answered/s=%d accepted=%d errors=%d (p99 %d ms, %d timed out) unanswered=%d%n  to a lane p50=%.1f p99=%.1f ms; %d leases; cpu%% %s%n",
        name,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3,
        answeredInStorm.sum() / seconds,
        accepted.sum(),
        errors.sum(),
        errorMicros.getValueAtPercentile(99) / 1000,
        timedOut.sum(),
        bids - micros.getTotalCount(),
        updateMicros.getValueAtPercentile(50) / 1e3,
        updateMicros.getValueAtPercentile(99) / 1e3,
        lanes.stream().filter(lane -> lane.router().holdsLease(sales.getFirst())).count(),
        percent.getFirst());
  }

  /** Sends every {@code stride}th bid, each through a lane of this thread drawn at random. */
  private final class Sender implements Runnable {
    private final int thread;
    private final int stride;
    private final long bids;
    private final SplittableRandom random = new SplittableRandom();
    private final boolean alone = lanes.size() == 1;
    private final List<Command> recent = new ArrayList<>();
    private long next;

    Sender(int thread, int stride, long bids) {
      this.thread = thread;
      this.stride = stride;
      this.bids = bids;
      next = thread;
    }

    @Override
    public void run() {
      long now = System.nanoTime();
      for (int sent = 0; next < bids && due() <= now && sent < 2000; next += stride, sent++) {
        if (READS) {
          read(due());
          continue;
        }
        boolean again = !alone && !recent.isEmpty() && random.nextInt(3) == 0;
        Command bid = again ? recent.get(random.nextInt(recent.size())) : newBid();
        send(bid.getSale(), bid.toByteString(), due(), 0);
      }
      if (next < bids) {
        lanes.get(thread).loop().schedule(Math.max(0, due() - now), this);
      }
    }

    /** As a page that has just come reads its bids, or one in four, later, its registration. */
    private void read(long due) {
      var actor = Actor.newBuilder().setHouse("h").setSubject("w" + random.nextInt(1_000_000)).setRole(Actor.Role.BIDDER);
      var query = Query.newBuilder().setActor(actor).setSale(sales.getFirst()).setKind(Query.Kind.REGISTRATION);
      if (random.nextInt(4) > 0) {
        query.setKind(Query.Kind.MY_BIDS).setLimit(1000);
      }
      Lane lane = lanes.get(thread + stride * random.nextInt(lanes.size() / stride));
      lane.router()
          .query(
              query.getSale(),
              query.build().toByteString(),
              outcome -> {
                long now = System.nanoTime();
                if (outcome instanceof Outcome.Done<ByteString>) {
                  micros.recordValue((now - due) / 1000);
                  answeredInStorm.add(now < end ? 1 : 0);
                } else {
                  errors.increment();
                }
                ended.increment();
              });
    }

    private Command newBid() {
      String sale = sales.get(random.nextInt(sales.size()));
      String key = new UUID(random.nextLong(), random.nextLong()).toString();
      long bidder = alone ? next / TURN_BIDS : random.nextInt(BIDDERS);
      Command bid =
          command(sale, Actor.Role.BIDDER, "b" + bidder, key)
              .setBid(Bid.newBuilder().setLot("1").setAmount(10 + 2 * next))
              .build();
      if (recent.size() < RECENT_BIDS / THREADS) {
        recent.add(bid);
      } else {
        recent.set(random.nextInt(recent.size()), bid);
      }
      return bid;
    }

    private long due() {
      return start + (long) ((double) (end - start) * next / bids);
    }

    private void send(String sale, ByteString bid, long due, int failures) {
      Lane lane = lanes.get(thread + stride * random.nextInt(lanes.size() / stride));
      long sent = System.nanoTime();
      lane.router()
          .command(
              sale,
              bid,
              outcome -> {
                long now = System.nanoTime();
                if (outcome instanceof Outcome.Done<ByteString>(ByteString result)) {
                  micros.recordValue((now - due) / 1000);
                  accepted.add(isReceipt(result) ? 1 : 0);
                  answeredInStorm.add(now < end ? 1 : 0);
                  ended.increment();
                  return;
                }
                errors.increment();
                timedOut.add(outcome.equals(new Outcome.Failed<>(Failure.OVERLOADED)) ? 0 : 1);
                errorMicros.recordValue((now - sent) / 1000);
                if (now - due > GIVE_UP_NANOS) {
                  ended.increment();
                } else {
                  long pause = Backoff.DEFAULT.after(failures + 1, random).toNanos();
                  lane.loop().schedule(pause, () -> send(sale, bid, due, failures + 1));
                }
              });
    }
  }

  private static boolean isReceipt(ByteString result) {
    try {
      return Result.parseFrom(result).hasReceipt();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A process's time on a CPU so far, by the name of the thread without its numbers. */
  private static Map<String, Long> cpuNanos(String pid) throws Exception {
    Map<String, Long> byName = new TreeMap<>();
    for (var task : Path.of("/proc", pid, "task").toFile().listFiles()) {
      try {
        String name = Files.readString(task.toPath().resolve("comm")).strip().replaceAll("^(?!ledger)(.*?)[-#:\\d ]+$", "$1");
        long nanos = Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
        byName.merge(name, nanos, Long::sum);
        byName.merge("all", nanos, Long::sum);
      } catch (java.io.IOException _) {
        // The thread has ended.
      }
    }
    return byName;
  }

  private static Command.Builder command(String sale, Actor.Role role, String subject, String key) {
    return Command.newBuilder()
        .setActor(Actor.newBuilder().setHouse("h").setSubject(subject).setRole(role))
        .setSale(sale)
        .setKey(key);
  }

  /** Times each state from when the first bid was due that the last state lacked. */
  private final class Timed implements Watcher {
    private long seen;

    @Override
    public void updated(ByteString view) {
      try {
        long covered = Math.max(0, LotView.parseFrom(view).getPrice() - 9) / 2;
        if (covered > seen) {
          long due = start + (long) ((double) (end - start) * (seen + 1) / bidsInAll);
          updateMicros.recordValue(Math.max(0, System.nanoTime() - due) / 1000);
          seen = covered;
        }
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public void stale() {}

    @Override
    public void fresh() {}
  }
}
