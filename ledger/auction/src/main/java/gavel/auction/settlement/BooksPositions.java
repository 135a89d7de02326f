package gavel.auction.settlement;

import gavel.auction.state.AccountsAddresses;
import gavel.auction.state.Keys;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.OwnerCommand.HouseReceiver;
import gavel.protocol.auction.store.WatchedBooks;
import gavel.protocol.house.HouseState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Books that have passed through all of a receiver's positions have all that the shard has settled
 * there. The cluster's receiver has no house.
 */
public record BooksPositions(WorkingSet workingSet) {
  /** A house's receiver could name a new run in every answer. */
  private static final int MAX_OF_A_HOUSE = 32;

  List<BooksPosition> all(HouseReceiver of) {
    WatchedBooks books = read(of);
    return furthest(books.getBeforeResendList().stream(), books.getReachedList());
  }

  public void note(HouseReceiver of, OwnerCommand.Settled settled) {
    WatchedBooks books = read(of);
    var unchecked =
        books.getReachedList().stream().filter(it -> !settled.getPassedList().contains(it));
    save(of, furthest(unchecked, settled.getReachedList()), books.getBeforeResendList());
  }

  /** A whole resend makes good what was lost before it began, but not what was lost during it. */
  public void resending(HouseReceiver to, boolean begins) {
    HouseState house = workingSet.houses.of(to.getHouse());
    for (String url : AccountsAddresses.urlsMendedSince(house, to.getSince())) {
      HouseReceiver each = to.toBuilder().setUrl(url).build();
      if (begins) {
        save(each, List.of(), all(each));
      } else {
        save(each, read(each).getReachedList(), List.of());
      }
    }
  }

  /** As a restore did in format 4, though it may not have read the books. */
  public void forget() {
    save(HouseReceiver.getDefaultInstance(), List.of(), List.of());
  }

  private WatchedBooks read(HouseReceiver of) {
    if (of.getHouse().isEmpty()) {
      return WatchedBooks.newBuilder()
          .addAllReached(workingSet.shard.state.getBooksReachedList())
          .addAllBeforeResend(workingSet.shard.state.getBooksBeforeResendList())
          .build();
    }
    return Objects.requireNonNullElse(
        workingSet.records.find(Keys.houseBooks(of.getHouse(), of.getUrl()), WatchedBooks.parser()),
        WatchedBooks.getDefaultInstance());
  }

  private void save(
      HouseReceiver of, List<BooksPosition> reached, List<BooksPosition> beforeResend) {
    if (of.getHouse().isEmpty()) {
      workingSet.shard.state.clearBooksReached().addAllBooksReached(reached);
      workingSet.shard.state.clearBooksBeforeResend().addAllBooksBeforeResend(beforeResend);
      return;
    }
    var books = WatchedBooks.newBuilder().addAllBeforeResend(beforeResend);
    reached.stream().limit(MAX_OF_A_HOUSE).forEach(books::addReached);
    workingSet.records.put(Keys.houseBooks(of.getHouse(), of.getUrl()), books.build());
  }

  /** The furthest of each run. */
  private static List<BooksPosition> furthest(
      Stream<BooksPosition> some, List<BooksPosition> more) {
    Map<Long, BooksPosition> byRun = new LinkedHashMap<>();
    Stream.concat(some, more.stream())
        .forEach(
            it ->
                byRun.merge(it.getRun(), it, (a, b) -> a.getBookings() < b.getBookings() ? b : a));
    return List.copyOf(byRun.values());
  }
}
