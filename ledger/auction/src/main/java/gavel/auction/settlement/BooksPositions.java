package gavel.auction.settlement;

import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.store.ShardRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Books that have passed through all of these positions have all that the shard has settled. */
public record BooksPositions(ShardRecord.Builder shard) {
  List<BooksPosition> all() {
    return furthest(shard.getBooksBeforeResendList().stream(), shard.getBooksReachedList());
  }

  public void note(OwnerCommand.Settled settled) {
    var unchecked =
        shard.getBooksReachedList().stream().filter(it -> !settled.getPassedList().contains(it));
    List<BooksPosition> reached = furthest(unchecked, settled.getReachedList());
    shard.clearBooksReached().addAllBooksReached(reached);
  }

  /** A whole resend makes good what was lost before it began, but not what was lost during it. */
  public void resending(boolean begins) {
    List<BooksPosition> before = all();
    shard.clearBooksBeforeResend();
    if (begins) {
      shard.clearBooksReached().addAllBooksBeforeResend(before);
    }
  }

  /** As a restore did in format 4, though it may not have read the books. */
  public void forget() {
    shard.clearBooksReached().clearBooksBeforeResend();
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
