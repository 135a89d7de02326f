package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Cache;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.proposing.Completion;
import gavel.ledger.proposing.ConfirmedReads;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ports.Deadlines;
import gavel.ports.FairQueue;
import gavel.ports.Loop;
import gavel.ports.Packs;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers confirmed reads of long pages off the node's thread, one at a time. Each waits until the
 * database has all that was applied, and then gets a state machine of its own over that. Crowds
 * take turns, as in {@link ReadTurns}. See journal/long-reads.md.
 */
final class LongReads {
  private static final int MAX_WAITING = 2048;

  record Read(
      ConfirmedReads.Reader reader,
      Replica replica,
      Owner owner,
      ByteString query,
      Completion answer) {
    /** If not, the keyspace may have been dropped. */
    boolean isStillOwned() {
      return owner.equals(replica.owner());
    }
  }

  private record Due(Read read, Keyspace keyspace, long since) {}

  private final Loop loop;
  private final FairQueue<ConfirmedReads.Crowd, Due> line = new FairQueue<>();
  private final Map<ConfirmedReads.Crowd, Integer> waitingByCrowd = new HashMap<>();
  private int waiting;
  private boolean reading;

  LongReads(Loop loop) {
    this.loop = loop;
  }

  /** A crowd may hold only as many places as it leaves free. */
  void add(Read read) {
    ConfirmedReads.Crowd crowd = read.reader().crowd();
    if (waitingByCrowd.getOrDefault(crowd, 0) >= MAX_WAITING - waiting) {
      read.answer().fail(Status.OVERLOADED);
      return;
    }
    waiting++;
    waitingByCrowd.merge(crowd, 1, Integer::sum);
    var due = new Due(read, read.replica().state().keyspace(), loop.millis());
    due.keyspace()
        .whenWritten(
            () -> {
              line.add(crowd, read.reader().name(), due);
              readNext();
            });
  }

  private void readNext() {
    while (!reading && !line.isEmpty()) {
      Due due = line.next();
      if (!due.read().isStillOwned()) {
        end(due.read(), Status.NOT_OWNER, ByteString.EMPTY);
      } else if (loop.millis() - due.since() >= Deadlines.TURN) {
        end(due.read(), Status.OVERLOADED, ByteString.EMPTY);
      } else {
        begin(due.read(), due.keyspace());
      }
    }
  }

  private void begin(Read read, Keyspace keyspace) {
    reading = true;
    ByteString[] page = {ByteString.EMPTY};
    ShardPacks held = keyspace.packs(read.replica().shard());
    List<ByteString> missed = new ArrayList<>();
    Packs packs =
        Packs.readOnly(
            id -> {
              byte[] pack = held.getWritten(id);
              if (pack == null) {
                missed.add(id);
              }
              return pack;
            },
            missed::add);
    var cache = new Cache(Cache.DEFAULT_BYTES);
    keyspace.readWritten(
        store ->
            page[0] =
                Queries.resultOrRefusal(
                    () ->
                        new AuctionMachine(store, packs, AuctionMachine.Listener.NONE, cache)
                            .query(read.query())),
        () -> {
          reading = false;
          missed.forEach(held::expect);
          if (read.isStillOwned()) {
            end(read, Status.OK, page[0]);
          } else {
            end(read, Status.NOT_OWNER, ByteString.EMPTY);
          }
          readNext();
        });
  }

  private void end(Read read, Status status, ByteString page) {
    waiting--;
    waitingByCrowd.computeIfPresent(
        read.reader().crowd(), (_, held) -> held == 1 ? null : held - 1);
    read.answer().give(status, page);
  }
}
