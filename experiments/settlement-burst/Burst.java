import gavel.accounts.JdkSink;
import gavel.accounts.WebhookSink;
import gavel.ports.SettlementSink;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;

/** Sends 20,000 new settlements to a running receiver. Arguments: SENDER URL SECRETS_FILE IN_FLIGHT. */
void main(String[] args) throws Exception {
  var secrets = new Properties();
  secrets.load(Files.newBufferedReader(Path.of(args[2])));
  int count = 20_000, window = Integer.parseInt(args[3]);
  URI url = URI.create(args[1]);
  List<String> keys = List.of(secrets.getProperty("webhook"));
  SettlementSink sink = args[0].equals("jdk") ? new JdkSink(url, keys) : new WebhookSink(url, keys, List::of, () -> "", "l:1");
  var room = new Semaphore(window);
  var booked = new AtomicInteger();
  var sold =
      Settlement.newBuilder().setHouse("h").setSale("s").setOutcome(LotStatus.SOLD).setCurrency("GBP")
          .setBuyer("ann").setHammer(100).setPremium(24).setTax(5).setTotal(129);
  Thread.sleep(2000);
  Duration cpu = cpu();
  long start = System.nanoTime();
  for (int i = 1; i <= count; i++) {
    room.acquire();
    sold.setId("st_" + UUID.randomUUID().toString().replace("-", "")).setSequence(i).setLot("" + i);
    sink.deliver(1, 1, System.currentTimeMillis(), sold.build().toByteString(), outcome -> {
      booked.addAndGet(outcome == Outcome.BOOKED ? 1 : 0);
      room.release();
    });
  }
  room.acquire(window);
  IO.println("%d in flight: %s booked in %.1f s, with %.1f s of the sender's CPU".formatted(
      window, booked, (System.nanoTime() - start) / 1e9, cpu().minus(cpu).toMillis() / 1e3));
  System.exit(0);
}

Duration cpu() {
  return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
}
