package gavel.ports;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The house's accounts system. */
public interface SettlementSink {
  /** How one attempt ended. Only {@link #BOOKED} means settled. */
  enum Outcome {
    BOOKED,
    /** The receiver has seen a higher token for the shard. */
    FENCED,
    /** The receiver knows this id with a different body. An operator must look. */
    CONFLICT,
    /** No answer, or any other answer. */
    FAILED
  }

  /**
   * What a recovered shard tells the bundled receiver.
   *
   * @param recovery tells apart recoveries that have one epoch
   * @param firstToken where that epoch begins
   * @param bookings how many the books had when they were read
   * @param digest of those, or 0 if it is not known
   */
  record BooksRead(long recovery, long firstToken, long bookings, long digest) {}

  /**
   * A point in the history of the bundled receiver's books.
   *
   * @param run random for each start of the receiver
   */
  record Position(long run, long bookings) {}

  /**
   * Makes one attempt without blocking.
   *
   * @param time the time in Unix milliseconds by the shard's voters, since this machine's clock may
   *     be wrong
   * @param settlement an auction Settlement
   * @param done called once, on any thread
   */
  void deliver(
      int shard, long fencingToken, long time, ByteString settlement, Consumer<Outcome> done);

  /** The same, but the bundled receiver takes it only into books that have passed through these. */
  default void deliver(
      int shard,
      long fencingToken,
      long time,
      ByteString settlement,
      List<Position> after,
      Consumer<Outcome> done) {
    deliver(shard, fencingToken, time, settlement, done);
  }

  /**
   * Asks the bundled receiver to take nothing more under a lower token, unless it has done so since
   * its books were read. That is a {@link Outcome#CONFLICT}, and changes nothing. It is {@link
   * Outcome#FENCED} if another history has reached the recovery's epoch. It does not block.
   *
   * @param shard or 0 for every shard
   */
  default void fence(
      int shard, long fencingToken, long time, BooksRead read, Consumer<Outcome> done) {
    done.accept(Outcome.FAILED);
  }

  /**
   * Asks the bundled receiver whether its books have passed through these positions. If not, that
   * is a {@link Outcome#CONFLICT}. It changes nothing, and does not block.
   */
  default void check(
      int shard, long fencingToken, long time, List<Position> positions, Consumer<Outcome> done) {
    done.accept(Outcome.FAILED);
  }

  /**
   * The time of the latest close or adjustment that the shard has had booked, or 0 if there is
   * none. Empty if the receiver is not one that can say. It blocks.
   */
  default OptionalLong latestBooking(int shard) throws IOException {
    return OptionalLong.empty();
  }

  /** Whether that receiver says that some house's charges have gone elsewhere. It blocks. */
  default boolean hasHandOvers() throws IOException {
    return false;
  }

  /** Tells the bundled receiver that this cluster is at work. It does not block. */
  default void announce(long time) {}

  /** Whether the receiver has answered that as the bundled one does. Called on any thread. */
  default boolean isBundled() {
    return false;
  }

  /** Called within a {@code done}: the position in that answer, if the receiver gave one. */
  default @Nullable Position position() {
    return null;
  }

  /** Why the last attempt that {@link Outcome#FAILED} did so. Called on any thread. */
  default String lastFailure() {
    return "no answer";
  }

  /** Where a command can ask the receiver, or "". */
  default String url() {
    return "";
  }
}
