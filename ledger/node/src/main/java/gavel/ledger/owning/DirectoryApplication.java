package gavel.ledger.owning;

import gavel.directory.DirectoryMachine;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.proposing.EntryFilter;
import gavel.ledger.proposing.Proposer;
import gavel.ledger.replication.Application;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ports.StateMachine;
import gavel.protocol.wire.Reply.Status;

/** The directory's shard, whose owner logs and answers just what it is given. */
final class DirectoryApplication implements Application {
  @Override
  public StateMachine open(Keyspace keyspace) {
    return new DirectoryMachine(keyspace);
  }

  @Override
  public Owner own(Replica replica, Proposer proposer) {
    return new DirectoryOwner(proposer);
  }

  private record DirectoryOwner(Proposer proposer) implements Owner {
    @Override
    public boolean isEstablished() {
      return true;
    }

    @Override
    public void propose() {
      proposer.askToConfirmReads();
      proposer.propose(false, (_, _) -> EntryFilter.NONE);
    }

    @Override
    public void answer(Proposer.Committed entry) {
      for (int i = 0; i < entry.results().size(); i++) {
        entry.commands().get(i).answer().give(Status.OK, entry.results().get(i));
      }
    }
  }
}
