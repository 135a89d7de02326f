package gavel.ledger.houses;

import com.google.protobuf.ByteString;
import gavel.ports.SettlementSink;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A receiver that is sent nothing with a fencing token while there is an obstacle. Even a check
 * could make it shut out the cluster that it serves.
 *
 * @param obstacle says why not, or gives null
 */
record GuardedAccounts(SettlementSink accounts, Supplier<@Nullable String> obstacle)
    implements SettlementSink {
  @Override
  public void deliver(int shard, long token, long time, ByteString body, Consumer<Outcome> done) {
    call(time, done, () -> accounts.deliver(shard, token, time, body, done));
  }

  @Override
  public void deliver(
      int shard,
      long token,
      long time,
      ByteString body,
      List<Position> after,
      Consumer<Outcome> done) {
    call(time, done, () -> accounts.deliver(shard, token, time, body, after, done));
  }

  @Override
  public void fence(int shard, long token, long time, BooksRead read, Consumer<Outcome> done) {
    call(time, done, () -> accounts.fence(shard, token, time, read, done));
  }

  @Override
  public void check(
      int shard, long token, long time, List<Position> positions, Consumer<Outcome> done) {
    call(time, done, () -> accounts.check(shard, token, time, positions, done));
  }

  private void call(long time, Consumer<Outcome> done, Runnable call) {
    if (obstacle.get() == null) {
      call.run();
    } else {
      // Its answer shows whether it is the bundled receiver, which ends the obstacle.
      accounts.announce(time);
      done.accept(Outcome.FAILED);
    }
  }

  @Override
  public String lastFailure() {
    return Objects.requireNonNullElseGet(obstacle.get(), accounts::lastFailure);
  }

  @Override
  public OptionalLong latestBooking(int shard) throws IOException {
    return accounts.latestBooking(shard);
  }

  @Override
  public boolean hasHandOvers() throws IOException {
    return accounts.hasHandOvers();
  }

  @Override
  public void announce(long time) {
    accounts.announce(time);
  }

  @Override
  public boolean isBundled() {
    return accounts.isBundled();
  }

  @Override
  public @Nullable Position position() {
    return accounts.position();
  }

  @Override
  public String url() {
    return accounts.url();
  }
}
