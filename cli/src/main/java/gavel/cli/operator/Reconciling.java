package gavel.cli.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import gavel.cli.Failure;
import gavel.directory.Vouching;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.SaleRecord;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Gives a running cluster the accounts system's bookings. Doing so again changes nothing. */
final class Reconciling {
  /** Few enough that a shard which is taking bids hardly notices. */
  private static final int BOOKINGS_A_REQUEST = 200;

  private final Ledgers ledgers;
  private final PrintWriter out;
  private final Survey survey;
  private final Owners owners;
  private final Map<Integer, String> failures = new TreeMap<>();

  Reconciling(Ledgers ledgers, PrintWriter out) {
    this.ledgers = ledgers;
    this.out = out;
    survey = ledgers.survey();
    owners = new Owners(ledgers, survey);
  }

  /** Then lets each shard that was waiting for the bookings go on, if it has had all of its own. */
  void give(List<Settlement> bookings, Shortfall shortfall) throws InterruptedException {
    long epoch = Vouching.lastEpoch(survey.statuses());
    Set<Integer> vouched = Vouching.awaitingBooks(survey.statuses());
    var bySale =
        bookings.stream().collect(groupingBy(Settlement::getSale, LinkedHashMap::new, toList()));
    for (List<Settlement> ofSale : bySale.values()) {
      int shard = place(ofSale.getFirst());
      for (List<Settlement> part :
          ofSale.stream().gather(Gatherers.windowFixed(BOOKINGS_A_REQUEST)).toList()) {
        tell(Reconcile.newBuilder().setShard(shard).addAllBookings(part));
      }
    }
    Map<String, Long> settled = new TreeMap<>();
    for (SaleRecord sale : owners.sales()) {
      if (vouched.contains(sale.getShard())) {
        var request = Reconcile.newBuilder().setShard(sale.getShard()).setSale(sale.getSale());
        settled.put(sale.getSale(), tell(request).getSettledLots());
      }
    }
    shortfall.check(bookings, settled);
    for (int shard : vouched) {
      tell(Reconcile.newBuilder().setShard(shard).setEpoch(epoch));
    }
    if (!failures.isEmpty()) {
      throw new Failure(String.join("; ", failures.values()));
    }
  }

  /**
   * A sale that the directory has lost is given the shard in which staff will find its bookings.
   */
  private int place(Settlement booking) {
    var find = FindSale.newBuilder().setSale(booking.getSale()).setHouse(booking.getHouse());
    return ledgers
        .askDirectory(Ask.newBuilder().setFindSale(find.setPlace(true).setBooked(true)).build())
        .getFacts()
        .getFactsList()
        .stream()
        .filter(Fact::hasSale)
        .findFirst()
        .orElseThrow(() -> new Failure("sale " + booking.getSale() + " could not be placed"))
        .getSale()
        .getShard();
  }

  /** A shard that fails once is told no more, and does not hold the others up. */
  private Answer tell(Reconcile.Builder request) throws InterruptedException {
    if (!failures.containsKey(request.getShard())) {
      try {
        Answer answer = owners.ask(request.getShard(), Ask.newBuilder().setReconcile(request));
        answer.getRemarksList().forEach(remark -> out.println(Books.NOT_RESTORED + remark));
        return answer;
      } catch (Failure failure) {
        failures.put(request.getShard(), String.valueOf(failure.getMessage()));
      }
    }
    return Answer.getDefaultInstance();
  }
}
