import gavel.client.*;

// Arguments: GATEWAY SALE LOTS TOKEN... Prints milliseconds, a tab and what was timed.

static final long STEP = 1000;
static final int IN_TURN = 200;

final Map<String, Long> prices = new ConcurrentHashMap<>();

void main(String[] words) throws Exception {
  String sale = words[1];
  List<String> lots =
      IntStream.rangeClosed(1, Integer.parseInt(words[2])).mapToObj(String::valueOf).toList();
  List<String> tokens = List.of(words).subList(3, words.length);
  long start = System.nanoTime();
  try (var client = new GavelClient(List.of(URI.create(words[0])), Duration.ofSeconds(30));
      var bidders = Executors.newFixedThreadPool(tokens.size())) {
    Sale terms = client.sale(sale);
    accepted(client.bid(tokens.getFirst(), Bid.of(terms, "1", STEP, Bid.Kind.MAX)));
    start = report("start, read the terms and bid", start, 1);
    try (LotStream stream =
        client.stream(
            null, lot -> prices.put(lot.lot(), Objects.requireNonNullElse(lot.price(), 0L)))) {
      lots.forEach(lot -> stream.follow(sale, lot));
      await(() -> prices.size() == lots.size());
      start = report("follow one lot in 25", start, 1);

      for (int turn = 1; turn <= IN_TURN; turn++) {
        long before = prices.get("1");
        Bid bid = Bid.of(terms, "1", 2 * turn * STEP, Bid.Kind.MAX);
        accepted(client.bid(tokens.get(turn % tokens.size()), bid));
        await(() -> prices.get("1") > before);
      }
      start = report("a bid, until the stream shows it", start, IN_TURN);

      List<Callable<Answer>> bids = new ArrayList<>();
      for (String lot : lots.subList(1, lots.size())) {
        String token = tokens.get(bids.size() % tokens.size());
        bids.add(() -> client.bid(token, Bid.of(terms, lot, STEP, Bid.Kind.MAX)));
      }
      for (Future<Answer> answer : bidders.invokeAll(bids)) {
        accepted(answer.get());
      }
      await(() -> !prices.containsValue(0L));
      report("one on each of those lots, 64 at a time", start, 1);
    }
  }
}

void accepted(Answer answer) {
  if (answer.status() != 201) {
    throw new AssertionError(answer.body());
  }
}

void await(BooleanSupplier goal) throws TimeoutException {
  for (long start = System.nanoTime(); !goal.getAsBoolean(); LockSupport.parkNanos(100_000)) {
    if (System.nanoTime() - start > TimeUnit.SECONDS.toNanos(30)) {
      throw new TimeoutException();
    }
  }
}

long report(String what, long start, int times) {
  IO.println((System.nanoTime() - start) / 1e6 / times + "\t" + what);
  return System.nanoTime();
}
