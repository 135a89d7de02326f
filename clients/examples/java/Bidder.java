import gavel.client.Answer;
import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.client.LotState;
import gavel.client.LotStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;

/** Bids, and waits to see the price. Its arguments are GATEWAY TOKEN SALE LOT AMOUNT. */
public class Bidder {
  public static void main(String[] args) throws Exception {
    String token = args[1];
    String sale = args[2];
    String lot = args[3];
    long amount = Long.parseLong(args[4]);

    var states = new LinkedBlockingQueue<LotState>();
    try (var gavel = new GavelClient(List.of(URI.create(args[0])), Duration.ofMinutes(1));
        LotStream stream = gavel.stream(token, states::add)) {
      stream.follow(sale, lot);
      Answer answer = gavel.bid(token, Bid.of(gavel.sale(sale), lot, amount, Bid.Kind.EXACT));
      if (answer.status() != 201) {
        throw new IllegalStateException(answer.body());
      }
      Long price = null;
      while (price == null || price < amount) {
        price = states.take().price();
      }
      System.out.println("The price is " + price);
    }
  }
}
