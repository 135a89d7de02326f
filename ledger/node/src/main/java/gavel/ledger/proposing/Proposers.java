package gavel.ledger.proposing;

import gavel.ledger.disk.Keyspaces;
import gavel.ports.Loop;
import java.util.function.BooleanSupplier;

/** What all of a node's proposers share: its loop, its database and the limits on their work. */
public record Proposers(
    Loop loop,
    Keyspaces keyspaces,
    InFlightLimit inFlightLimit,
    GroupCommit groupCommit,
    QueueRoom queueRoom,
    ReadTurns readTurns) {

  /** Commands are gathered into fewer entries while {@code busy} says so. */
  public static Proposers of(Loop loop, Keyspaces keyspaces, BooleanSupplier busy) {
    return new Proposers(
        loop,
        keyspaces,
        new InFlightLimit(),
        new GroupCommit(loop, busy),
        new QueueRoom(),
        new ReadTurns(loop));
  }
}
