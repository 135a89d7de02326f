package gavel.load.staff;

import static gavel.client.GavelClient.path;

import gavel.client.Answer;
import gavel.client.Bid;
import gavel.load.check.FinalState;
import gavel.load.check.FinalState.Booking;
import gavel.load.check.FinalState.Event;
import gavel.load.check.FinalState.LotBook;
import gavel.load.check.FinalState.Settlement;
import gavel.load.check.StrikeCheck;
import gavel.load.plan.Lot;
import gavel.load.plan.PlannedBid;
import gavel.load.plan.Workload;
import gavel.load.plan.Workload.Room;
import gavel.load.trace.State;
import gavel.load.trace.Trace.Placed;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Asks the cluster, after a run, for its own account of what happened. */
public final class Audit {
  private static final int RETRIES = 500;
  private static final Duration POLL = Duration.ofMillis(100);

  private final Staff staff;
  private final Workload workload;

  public Audit(Staff staff, Workload workload) {
    this.staff = staff;
    this.workload = workload;
  }

  /** Reads the books. A settlement that is still pending gets until the deadline. */
  public FinalState read(List<Placed> bids, Instant deadline)
      throws IOException, InterruptedException {
    Map<Integer, Answer> retries = retry(bids);
    List<LotBook> lots = staff.each(workload.lots(), lot -> read(lot, deadline));
    List<Booking> bookings = new ArrayList<>();
    Map<String, Long> tokens = new HashMap<>();
    for (Room room : workload.rooms()) {
      String sale = room.sale().id();
      bookings.addAll(new Bookings(staff, sale).read());
      tokens.put(sale, staff.get(path(sale) + "/owner").path("fencing_token").asLong());
    }
    bookings.removeIf(it -> it.lot().equals(StrikeCheck.LOT) && it.total() == 0);
    return new FinalState(lots, bookings, retries, tokens);
  }

  /** Sends a spread of the answered bids once more, now that their lots have closed. */
  private Map<Integer, Answer> retry(List<Placed> bids) throws IOException, InterruptedException {
    int stride = 1 + bids.size() / RETRIES;
    List<PlannedBid> sample =
        bids.stream()
            .filter(each -> each.bid().id() % stride == 0 && each.requests().getFirst().answered())
            .map(Placed::bid)
            .toList();
    List<Answer> answers = staff.each(sample, this::retry);
    Map<Integer, Answer> byId = new HashMap<>();
    for (int i = 0; i < sample.size(); i++) {
      byId.put(sample.get(i).id(), answers.get(i));
    }
    return byId;
  }

  private Answer retry(PlannedBid bid) throws IOException, InterruptedException {
    Lot lot = workload.lots().get(bid.lot());
    Bid.Kind kind = bid.max() ? Bid.Kind.MAX : Bid.Kind.EXACT;
    return staff
        .client()
        .bid(
            staff.token(bid.bidder()),
            new Bid(lot.sale().id(), lot.id(), bid.key(), bid.amount(), kind));
  }

  private LotBook read(Lot lot, Instant deadline) throws IOException, InterruptedException {
    String path = path(lot.sale().id(), lot.id());
    Settlement settlement = settlement(path);
    while ((settlement == null || !settlement.settled()) && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL);
      settlement = settlement(path);
    }
    return new LotBook(history(path), State.of(staff.get(path)), settlement);
  }

  /** The whole history of the lot at this path. */
  public List<Event> history(String path) throws IOException, InterruptedException {
    List<Event> events = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = staff.get(path + "/history?limit=1000" + Staff.after(cursor));
      page.path("events").forEach(event -> events.add(Event.of(event)));
      cursor = page.path("next").asString("");
    } while (!cursor.isEmpty());
    return events;
  }

  private @Nullable Settlement settlement(String lot) throws IOException, InterruptedException {
    Answer answer = staff.ask(lot + "/settlement");
    return answer.status() == 200 ? Settlement.of(answer.json()) : null;
  }
}
