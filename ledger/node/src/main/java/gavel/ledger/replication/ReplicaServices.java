package gavel.ledger.replication;

import gavel.ledger.clocks.WallClocks;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.disk.WalWriter;
import gavel.ledger.health.CpuContention;
import gavel.ledger.health.ElectionTimeout;
import gavel.ledger.health.PeerDistances;
import gavel.ledger.peers.Peers;
import gavel.ledger.proposing.Proposers;
import gavel.ports.Loop;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * What all the replicas on a node share.
 *
 * @param electionMillis the election timeout before {@code electionTimeout} lengthens it
 * @param expectEntry hears the size of each entry that is about to be applied
 * @param clientLinks how many links the node's owners serve
 * @param announceOwners runs when a replica has gained an owner
 */
public record ReplicaServices(
    String name,
    int electionMillis,
    Loop loop,
    RandomGenerator random,
    WalWriter walWriter,
    Keyspaces keyspaces,
    Peers peers,
    SnapshotSender snapshots,
    WallClocks wallClocks,
    ElectionTimeout electionTimeout,
    PeerDistances distances,
    CpuContention contention,
    Proposers proposers,
    IntConsumer expectEntry,
    IntSupplier clientLinks,
    Runnable announceOwners) {}
