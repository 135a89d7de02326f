package gavel.ledger.services;

import gavel.directory.HouseRecords;
import gavel.ledger.clocks.ClockJumps;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.disk.WalWriter;
import gavel.ledger.peers.Peers;
import gavel.ledger.publishing.Publisher;
import gavel.ledger.replication.Replica;
import gavel.ports.HouseCalls;
import gavel.ports.Loop;
import gavel.ports.SettlementSink;
import java.util.Collection;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What a node offers to the work that rests on its replicas: owning, settling and archiving.
 *
 * @param agreedFormat the newest format that both the cluster and this node know
 */
public record Services(
    Loop loop,
    RandomGenerator random,
    WalWriter walWriter,
    Keyspaces keyspaces,
    ClockJumps clockJumps,
    Peers peers,
    Publisher publisher,
    IntSupplier agreedFormat,
    LongSupplier restoredByMark,
    Supplier<HouseRecords> houseRecords,
    HouseCalls houseCalls,
    Supplier<Collection<Replica>> replicas,
    Function<Replica, Archived> archived,
    Predicate<Replica> mayCallReceiver,
    SettlementSink accounts) {}
