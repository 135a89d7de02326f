package gavel.cli.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import gavel.cli.Failure;
import gavel.cli.Poll;
import gavel.directory.Vouching;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ClusterStatus.ShardView;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.Reconcile;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Gives a running cluster the accounts system's bookings. Doing so again changes nothing. */
final class Reconciling {
  /** Few enough that a shard which is taking bids hardly notices. */
  private static final int BOOKINGS_A_REQUEST = 200;

  private final Ledgers ledgers;
  private final PrintWriter out;
  private Survey survey;
  private String excuse = "";

  Reconciling(Ledgers ledgers, PrintWriter out) {
    this.ledgers = ledgers;
    this.out = out;
    survey = ledgers.survey();
  }

  /** Then lets the shards that were waiting for the bookings go on. */
  void give(List<Settlement> bookings) throws InterruptedException {
    long epoch = Vouching.lastEpoch(survey.statuses());
    List<Integer> vouched = List.copyOf(Vouching.awaitingBooks(survey.statuses()));
    var bySale =
        bookings.stream().collect(groupingBy(Settlement::getSale, LinkedHashMap::new, toList()));
    for (List<Settlement> ofSale : bySale.values()) {
      int shard = place(ofSale.getFirst());
      for (List<Settlement> part :
          ofSale.stream().gather(Gatherers.windowFixed(BOOKINGS_A_REQUEST)).toList()) {
        tell(Reconcile.newBuilder().setShard(shard).addAllBookings(part));
      }
      if (vouched.contains(shard)) {
        tell(Reconcile.newBuilder().setShard(shard).addSales(ofSale.getFirst().getSale()));
      }
    }
    for (int shard : vouched) {
      tell(Reconcile.newBuilder().setShard(shard).setEpoch(epoch));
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

  private void tell(Reconcile.Builder request) throws InterruptedException {
    Ask ask = Ask.newBuilder().setReconcile(request).build();
    if (!Poll.until(Ledgers.OWNER_WAIT, () -> tryOwner(ask))) {
      throw new Failure(excuse);
    }
  }

  private boolean tryOwner(Ask ask) {
    int shard = ask.getReconcile().getShard();
    Optional<Answer> answer =
        survey.cluster().getShardsList().stream()
            .filter(view -> view.getRecord().getShard() == shard)
            .map(ShardView::getOwner)
            .flatMap(owner -> survey.node(owner).stream())
            .findFirst()
            .map(owner -> ledgers.ask(owner.getNode().getAddress(), ask).join());
    if (answer.isPresent() && answer.get().getStatus() == Answer.Status.OK) {
      answer.get().getRemarksList().forEach(remark -> out.println(Books.NOT_RESTORED + remark));
      return true;
    }
    excuse = answer.map(Answer::getDetail).orElse("shard " + shard + " has no owner");
    survey = ledgers.survey();
    return false;
  }
}
