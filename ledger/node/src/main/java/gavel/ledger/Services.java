package gavel.ledger;

import gavel.auction.state.Cache;
import gavel.directory.HouseRecords;
import gavel.ledger.archive.Archived;
import gavel.ledger.closing.WallClocks;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.disk.WalWriter;
import gavel.ledger.health.CpuContention;
import gavel.ledger.health.ElectionTimeout;
import gavel.ledger.peers.Peers;
import gavel.ledger.publishing.Publisher;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.SnapshotSender;
import gavel.ledger.requests.GroupCommit;
import gavel.ledger.requests.InFlightLimit;
import gavel.ledger.requests.QueueRoom;
import gavel.ledger.requests.ReadTurns;
import gavel.ports.HouseCalls;
import gavel.ports.Loop;
import gavel.ports.SettlementSink;
import java.util.Collection;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What all the replicas on a node share. */
public record Services(
    LedgerSettings settings,
    Loop loop,
    RandomGenerator random,
    WalWriter walWriter,
    Keyspaces keyspaces,
    Cache cache,
    Peers peers,
    SnapshotSender snapshots,
    WallClocks wallClocks,
    ElectionTimeout electionTimeout,
    CpuContention contention,
    Publisher publisher,
    InFlightLimit inFlightLimit,
    GroupCommit groupCommit,
    QueueRoom queueRoom,
    ReadTurns readTurns,
    IntConsumer expectEntry,
    IntSupplier agreedFormat,
    LongSupplier restoredByMark,
    Supplier<HouseRecords> houseRecords,
    HouseCalls houseCalls,
    Supplier<Collection<Replica>> replicas,
    Function<Replica, Archived> archived,
    Predicate<Replica> mayCallReceiver,
    SettlementSink accounts) {}
