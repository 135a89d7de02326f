package gavel.ledger.disk;

/** Everything that a ledger node keeps from one start to the next. */
public record Disk(Wal wal, Database database, Witness witness) {}
