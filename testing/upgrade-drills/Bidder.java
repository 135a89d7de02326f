import gavel.client.Answer;
import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.client.LotState;
import gavel.client.LotStream;
import tools.jackson.databind.JsonNode;

/** A program that follows the Java client's page of 0.4.0: SALE STAFF_TOKEN GATEWAY... */
void main(String[] args) throws Exception {
  String sale = args[0];
  String staff = args[1];
  List<URI> gateways = Stream.of(args).skip(2).map(URI::create).toList();
  var states = new LinkedBlockingQueue<LotState>();
  var notices = new LinkedBlockingQueue<String>();
  var listener =
      new LotStream.Listener() {
        @Override
        public void lot(LotState lot) {
          states.add(lot);
        }

        @Override
        public void notice(JsonNode message) {
          notices.add(message.path("type").asString());
        }
      };
  try (var gavel = new GavelClient(gateways, Duration.ofSeconds(60))) {
    String lot = GavelClient.path(sale, "27A");
    var terms = Map.of("title", "T", "currency", "GBP", "registration", "open", "soft_close_ms", 5000);
    gavel.call(staff, "PUT", GavelClient.path(sale), terms);
    String end = Instant.now().plusSeconds(10).truncatedTo(ChronoUnit.SECONDS).toString();
    gavel.call(staff, "PUT", lot, Map.of("title", "Vase", "opening", 100, "ends_at", end));
    List<String> tokens = new ArrayList<>();
    for (String bidder : List.of("alice", "bob")) {
      Answer issued = gavel.call(staff, "POST", "/v1/tokens", Map.of("bidder", bidder));
      tokens.add(issued.json().get("token").asString());
    }
    try (LotStream stream = gavel.stream(tokens.getFirst(), listener)) {
      stream.watch(sale, "27A");
      await(states, state -> state.bids() == 0);
      for (int count = 1; count <= 41; count++) {
        int bids = count;
        String token = tokens.get((count + 1) % 2);
        Bid bid = Bid.of(sale, "27A", gavel.lot(sale, "27A").ask(), Bid.Kind.EXACT);
        Answer answer = gavel.bid(token, bid);
        assert answer.status() == 201 && answer.equals(gavel.bid(token, bid)) : answer;
        await(states, state -> state.bids() == bids && state.price() == bid.amount());
        if (count % 2 == 0) {
          await(notices, "outbid"::equals);
        }
        Thread.sleep(250);
      }
      await(notices, "won"::equals);
      await(states, state -> state.status().equals("sold"));
      Duration error = Duration.between(stream.clock().now(), Instant.now()).abs();
      assert error.minus(stream.clock().uncertainty()).toSeconds() < 1 : error;
    }
  }
}

<T> void await(BlockingQueue<T> queue, Predicate<T> wanted) throws InterruptedException {
  while (!wanted.test(Objects.requireNonNull(queue.poll(2, TimeUnit.MINUTES), "nothing came"))) {}
}
