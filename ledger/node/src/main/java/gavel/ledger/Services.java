package gavel.ledger;

import gavel.auction.Cache;
import gavel.ledger.disk.Journal;
import gavel.ledger.disk.Spaces;
import gavel.ports.Loop;
import gavel.ports.SettlementSink;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** What all the replicas on a node share. */
record Services(
    LedgerSettings settings,
    Loop loop,
    RandomGenerator random,
    Journal journal,
    Spaces spaces,
    Cache cache,
    Peers peers,
    SnapshotSender snapshots,
    WallClocks wallClocks,
    Patience patience,
    Crowding crowding,
    Publisher publisher,
    Allowance allowance,
    QueueRoom queueRoom,
    ReadTurns readTurns,
    IntConsumer expectEntry,
    IntSupplier agreedFormat,
    LongSupplier restoredByMark,
    SettlementSink accounts) {}
