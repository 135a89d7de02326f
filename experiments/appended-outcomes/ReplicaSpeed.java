import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.bidding.BidRequest;
import gavel.auction.bidding.FlatBids;
import gavel.ledger.disk.Keyspaces;
import gavel.ports.Loop;
import gavel.protocol.auction.*;
import gavel.storage.RocksDatabase;
import java.lang.management.ManagementFactory;

// One replica's work for a bid: the rules, the state store and RocksDB, at a steady rate. See README.md.

static final Actor ADMIN = Actor.newBuilder().setHouse("north").setSubject("a").setRole(Actor.Role.ADMIN).build();
static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
static final long ENTRY_NANOS = 1_000_000;

final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
final SplittableRandom random = new SplittableRandom(1);
long now = 1_800_000_000_000L;
final FlatBids flat = new FlatBids();
long price = 1_000;
Path folder;
RocksDatabase database;
Keyspaces spaces;
AuctionMachine machine;

void main(String[] args) throws Exception {
  Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  });
  RocksDatabase.loadLibrary();
  folder = Files.createTempDirectory("replica-speed");
  open();
  machine.apply(1, now, List.of(OwnerCommands.upgrade()));
  new Crowd("warm", 4, 2_000, false).bid(null, 100_000, 800_000);
  switch (args[0]) {
    case "bids" -> {
      new Crowd("many", 40, 50_000, true).bid("uneven", 30_000, 300_000);
      var crowd = new Crowd("hot", 1, 2_000, false);
      crowd.bid("hot", 30_000, 300_000);
      crowd.bid(null, 1_000_000, Integer.parseInt(args[1]) * 3 / 2);
      flush();
      database.close();
      open();
      crowd.bid("reopened", 30_000, 30_000);
      crowd.bid("stored", 60_000, 900_000);
    }
    case "strike" -> IntStream.range(0, 4).forEach(n -> strike("strike" + n, n < 2 ? 200 : 20_000));
    default -> throw new IllegalArgumentException("bids COUNT, or strike");
  }
  database.close();
  try (var files = Files.walk(folder)) {
    files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
  }
}

void open() throws IOException {
  database = new RocksDatabase(folder, tasks::add, Throwable::printStackTrace);
  spaces = new Keyspaces(new QueueLoop(tasks), database, List.of(1L));
  machine = new AuctionMachine(spaces.open(1), AuctionMachine.Listener.NONE);
}

/** One new bid in 20 wins, and a third of all repeat their bidder's last. If uneven, shares fall as 1, 1/2, 1/3. */
final class Crowd {
  final String name;
  final int sales;
  final boolean uneven;
  final ByteString[] last;
  final Result[] answers;

  Crowd(String name, int sales, int bidders, boolean uneven) {
    this.name = name;
    this.sales = sales;
    this.uneven = uneven;
    last = new ByteString[bidders];
    answers = new Result[bidders];
    IntStream.range(0, sales).forEach(n -> sale(name + "-" + n));
  }

  void bid(String what, int rate, int count) throws IOException {
    int batch = rate / 1000;
    long threadCpu = 0, garbage = 0, making = 0, longest = 0, placed = 0, logged = 0;
    long cpu = processCpu(), written = written(), start = System.nanoTime(), housekept = start;
    for (int n = 0; n < count / batch; n++) {
      long before = THREADS.getCurrentThreadCpuTime();
      int[] who = new int[batch];
      List<ByteString> entry = new ArrayList<>();
      for (int i = 0; i < batch; i++) {
        int bidder = who[i] = uneven ? (int) Math.pow(last.length, random.nextDouble()) - 1 : random.nextInt(last.length);
        if (last[bidder] == null || random.nextInt(3) > 0) {
          int sale = uneven ? (int) Math.pow(sales + 1, new SplittableRandom(bidder).nextDouble()) - 1 : bidder % sales;
          last[bidder] = newBid(name + "-" + sale, sales > 1 ? 1 + random.nextInt(5) : 1, bidder, random.nextInt(20) == 0 ? price += 2 : 100);
          placed++;
        }
        entry.add(last[bidder]);
        logged += last[bidder].size();
      }
      java.util.concurrent.locks.LockSupport.parkNanos(start + n * ENTRY_NANOS - System.nanoTime());
      long from = THREADS.getCurrentThreadCpuTime(), bytes = THREADS.getCurrentThreadAllocatedBytes(), wall = System.nanoTime();
      making += from - before;
      now++;
      List<ByteString> results = apply(entry);
      // A node's housekeeping, and the flush at each 16 MB of log.
      if (logged > 16 << 20) {
        logged = 0;
        spaces.makeDurable(() -> {});
      } else if (wall - housekept > 3_000_000_000L) {
        housekept = wall;
        spaces.makeDurableIfWorthwhile();
      }
      longest = Math.max(longest, System.nanoTime() - wall);
      threadCpu += THREADS.getCurrentThreadCpuTime() - from;
      garbage += THREADS.getCurrentThreadAllocatedBytes() - bytes;
      check(who, entry, results);
    }
    flush();
    if (what != null) {
      System.out.printf("%s: thread %.1f us, process %.1f us, garbage %d B, disk %d B, longest %.0f ms, %s MB%n",
          what, threadCpu / 1e3 / count, (processCpu() - cpu - making) / 1e3 / count, garbage / count, (written() - written) / placed,
          longest / 1e6, proc("status", "VmRSS:") >> 10);
    }
  }

  final Map<Integer, ByteString> asked = new HashMap<>();

  /** For one bidder in 16, a retry must get the same bytes, and every answer must be recorded. */
  void check(int[] who, List<ByteString> entry, List<ByteString> results) throws IOException {
    for (int i = 0; i < who.length; i++) {
      if (who[i] % 16 == 15) {
        boolean retry = asked.put(who[i], entry.get(i)) == entry.get(i);
        Result result = FlatBids.result(entry.get(i), results.get(i));
        if ((retry && !result.equals(answers[who[i]])) || !(result.hasReceipt() || result.getRefusal().getStatus() == 409)) {
          throw new AssertionError(result);
        }
        answers[who[i]] = result;
      }
    }
  }
}

/** 20,000 accepted bids on one lot, of which the last is struck. */
void strike(String sale, int bidders) {
  sale(sale);
  for (int n = 0; n < 20_000; n += 20) {
    apply(IntStream.range(n, n + 20).mapToObj(i -> newBid(sale, 1, i % bidders, price += 2)).toList());
  }
  flush();
  var reoffer = Reoffer.newBuilder().setLot("1").setCarryBids(true).addStrike(20_001);
  long wall = System.nanoTime();
  ByteString answer = apply(List.of(command(sale).setReoffer(reoffer).build().toByteString())).getFirst();
  long took = System.nanoTime() - wall;
  int carried = gavel.auction.state.Records.parse(answer.toByteArray(), Result.parser()).getLot().getCarried().getBids();
  System.out.printf("strike, %d bids carried from %d bidders: %.0f ms%n", carried, bidders, took / 1e6);
}

void sale(String sale) {
  var terms = SaleTerms.newBuilder().setTitle("Sale").setCurrency("GBP").setRegistration(SaleTerms.Admission.OPEN).setMaxKeysPerBidder(1 << 30)
      .addIncrements(SaleTerms.Increment.newBuilder().setStep(1)).addPremium(SaleTerms.PremiumTier.newBuilder().setBps(2_500));
  var lots = PutLots.newBuilder();
  for (int n = 1; n <= 5; n++) {
    lots.addLots(LotSpec.newBuilder().setLot("" + n).setTitle("A walnut bureau").setOpening(1_000).setEndsAt(now + 7_200_000));
  }
  apply(List.of(command(sale).setPutSale(terms).build().toByteString(), command(sale).setPutLots(lots).build().toByteString()));
}

ByteString newBid(String sale, int lot, int bidder, long amount) {
  var bid = new BidRequest();
  bid.house = "north";
  bid.sale = sale;
  bid.bidder = "b" + bidder;
  bid.key = new UUID(random.nextLong(), random.nextLong()).toString();
  bid.lot = "" + lot;
  bid.amount = amount;
  return flat.encode(bid);
}

Command.Builder command(String sale) {
  return Command.newBuilder().setActor(ADMIN).setSale(sale).setKey(new UUID(random.nextLong(), random.nextLong()).toString());
}

List<ByteString> apply(List<ByteString> entry) {
  List<ByteString> results = machine.apply(1, now, entry);
  for (Runnable task; (task = tasks.poll()) != null; ) {
    task.run();
  }
  while (spaces.isBehind()) {
    runNextTask();
  }
  return results;
}

void flush() {
  var done = new AtomicBoolean();
  spaces.makeDurable(() -> done.set(true));
  while (!done.get()) {
    runNextTask();
  }
}

void runNextTask() {
  try {
    tasks.take().run();
  } catch (InterruptedException e) {
    throw new IllegalStateException(e);
  }
}

static long processCpu() {
  return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
}

static long written() throws IOException {
  return proc("io", "wchar:");
}

static long proc(String file, String name) throws IOException {
  return Files.readAllLines(Path.of("/proc/self", file)).stream().filter(line -> line.startsWith(name))
      .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", ""))).sum();
}

record QueueLoop(Queue<Runnable> tasks) implements Loop {
  public long nanos() {
    return System.nanoTime();
  }

  public long wallMillis() {
    return System.currentTimeMillis();
  }

  public void execute(Runnable task) {
    tasks.add(task);
  }

  public void schedule(long delayNanos, Runnable task) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, tasks::add).execute(task);
  }
}
