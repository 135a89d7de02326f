import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.ledger.disk.Keyspaces;
import gavel.ports.Loop;
import gavel.ports.Store;
import gavel.protocol.auction.*;
import gavel.storage.RocksDatabase;

static final Actor ADMIN = Actor.newBuilder().setHouse("h").setSubject("a").setRole(Actor.Role.ADMIN).build();
static final int BATCH = 256;

final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
final SplittableRandom random = new SplittableRandom(1);
long now = 1_800_000_000_000L;
Keyspaces spaces;
Store store;
AuctionMachine machine;

void main(String[] args) throws Exception {
  RocksDatabase.loadLibrary();
  Path folder = Files.createTempDirectory("rules-speed");
  try (var database = new RocksDatabase(folder, tasks::add, Throwable::printStackTrace)) {
    spaces = new Keyspaces(new QueueLoop(tasks), database, List.of());
    store = spaces.open(1);
    machine = new AuctionMachine(store, AuctionMachine.Listener.NONE);
    switch (args[0]) {
      case "bids" -> {
        for (int bidders : new int[] {20_000, 20_000, 20_000, 300_000}) {
          bids(bidders, 1);
        }
        bids(20_000, 20);
      }
      case "rules-alone" -> {
        store = new ForgetfulStore(store);
        machine = new AuctionMachine(store, AuctionMachine.Listener.NONE);
        IntStream.range(0, 4).forEach(_ -> bids(20_000, 1));
      }
      case "closes" -> IntStream.range(0, 5).forEach(_ -> closes());
      case "restart" -> restart();
      default -> throw new IllegalArgumentException("bids, rules-alone, closes or restart");
    }
    flush();
  } finally {
    try (var files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }
}

/** One lot in its soft close, with approval and limits on. One bid in {@code oneIn} is accepted. */
void bids(int bidders, int oneIn) {
  String sale = sale(1, now + 60_000, 0);
  for (int from = 0; from < bidders; from += 10_000) {
    var list = PutBidders.newBuilder();
    IntStream.range(from, from + 10_000).forEach(n -> list.addBidders(BidderSpec.newBuilder().setBidder("b" + n)));
    apply(List.of(command(sale).setPutBidders(list).build().toByteString()));
  }
  int count = 500_000;
  List<ByteString> bids = new ArrayList<>();
  for (int n = 0; n < count; n++) {
    bids.add(bid(sale, "0", "b" + random.nextInt(bidders), n % oneIn == 0 ? 100 + n : 1));
  }
  long wall = System.nanoTime();
  long cpu = cpuNanos();
  for (int from = 0; from < count; from += BATCH) {
    now++;
    apply(bids.subList(from, Math.min(count, from + BATCH)));
  }
  System.out.printf("%d bidders, 1 in %d accepted: %.0f bids/s, %.2f us of this thread's CPU each%n",
      bidders, oneIn, count * 1e9 / (System.nanoTime() - wall), (cpuNanos() - cpu) / 1e3 / count);
}

/** 20,000 lots due together, each sold to its own bidder, none of them in memory. */
void closes() {
  long end = now + 1_000;
  String sale = sale(20_000, end, 0);
  apply(List.of(command(sale).setPutSale(terms().setSoftCloseMs(0).setRegistration(SaleTerms.Admission.OPEN)).build().toByteString()));
  apply(IntStream.range(0, 20_000).mapToObj(n -> bid(sale, "" + n, "b" + n, 100)).toList());
  flush();
  machine = new AuctionMachine(store, AuctionMachine.Listener.NONE);
  now = end;
  apply(List.of());
  long wall = System.nanoTime();
  closeDue();
  System.out.printf("20,000 lots closed in %.0f ms; %d open%n", (System.nanoTime() - wall) / 1e6, machine.openLots());
}

/** 2 million timers in 2,000 sales, and a five-minute outage in which half of the sales have lots due. */
void restart() {
  String last = "";
  for (int n = 0; n < 2_000; n++) {
    last = sale(1_000, now + 500 + (n % 2) * 86_400_000L + (n % 20 == 0 ? 0 : 60_000), 30_000);
  }
  now += 1_000;
  apply(List.of());
  flush();
  long wall = System.nanoTime();
  machine = new AuctionMachine(store, AuctionMachine.Listener.NONE);
  now += 300_000;
  apply(List.of(OwnerCommands.takeOver(false)));
  apply(List.of(bid(last, "7", "b", 100)));
  System.out.printf("first answer after %.1f ms%n", (System.nanoTime() - wall) / 1e6);
  closeDue();
  System.out.printf("nothing due after %.0f ms; %d closed, %d open%n",
      (System.nanoTime() - wall) / 1e6, machine.unsettledLots(), machine.openLots());
}

void closeDue() {
  while (machine.nextDeadline() <= now) {
    apply(List.of(OwnerCommands.closeDue(BATCH)));
  }
}

String sale(int lots, long firstEnd, long gap) {
  String sale = "sale-" + random.nextInt(1 << 30);
  apply(List.of(command(sale).setPutSale(terms()).build().toByteString()));
  for (int from = 0; from < lots; from += 10_000) {
    var list = PutLots.newBuilder();
    for (int n = from; n < Math.min(lots, from + 10_000); n++) {
      list.addLots(LotSpec.newBuilder().setLot("" + n).setTitle("A walnut bureau").setOpening(100).setEndsAt(firstEnd + n * gap));
    }
    apply(List.of(command(sale).setPutLots(list).build().toByteString()));
  }
  return sale;
}

SaleTerms.Builder terms() {
  return SaleTerms.newBuilder().setTitle("Sale").setCurrency("GBP").setDefaultLimit(1L << 40)
      .addIncrements(SaleTerms.Increment.newBuilder().setStep(1))
      .addPremium(SaleTerms.PremiumTier.newBuilder().setBps(2_500));
}

ByteString bid(String sale, String lot, String bidder, long amount) {
  return command(sale).setActor(ADMIN.toBuilder().setSubject(bidder).setRole(Actor.Role.BIDDER))
      .setBid(Bid.newBuilder().setLot(lot).setAmount(amount)).build().toByteString();
}

Command.Builder command(String sale) {
  return Command.newBuilder().setActor(ADMIN).setSale(sale).setKey(new UUID(random.nextLong(), random.nextLong()).toString());
}

void apply(List<ByteString> entry) {
  machine.apply(1, now, entry);
  for (Runnable task; (task = tasks.poll()) != null; ) {
    task.run();
  }
  while (spaces.isBehind()) {
    runNextTask();
  }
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

long cpuNanos() {
  return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
}

/** Drops keys, bidders and history, and so costs a bid nothing. */
record ForgetfulStore(Store store) implements Store {
  public byte[] get(byte[] key) {
    return key[0] == 'K' ? null : store.get(key);
  }

  public void put(byte[] key, byte[] value) {
    if (key[0] != 'K' && key[0] != 'B' && key[0] != 'H') {
      store.put(key, value);
    }
  }

  public void delete(byte[] key) {
    store.delete(key);
  }

  public void scan(byte[] from, byte[] to, Visitor visitor) {
    store.scan(from, to, visitor);
  }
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
