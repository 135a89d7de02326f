package gavel.ledger.replication;

import gavel.ledger.disk.Keyspace;
import gavel.ledger.proposing.Proposer;
import gavel.ports.StateMachine;

/** What one replica's log is for. It makes the replica's state machines and its owners. */
public interface Application {
  /** Called at the start, and whenever a snapshot or a removal replaces the state. */
  StateMachine open(Keyspace keyspace);

  /** Called once the replica leads, has applied all earlier terms and knows the time. */
  Owner own(Replica replica, Proposer proposer);
}
