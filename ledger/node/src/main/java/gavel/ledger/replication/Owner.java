package gavel.ledger.replication;

import com.google.protobuf.ByteString;
import gavel.ledger.proposing.Completion;
import gavel.ledger.proposing.ConfirmedReads;
import gavel.ledger.proposing.Proposer;
import java.util.function.Supplier;

/**
 * What serves a shard on its leader, for one term. It decides what its {@link Proposer} logs, and
 * gives the answers.
 */
public interface Owner {
  Proposer proposer();

  /** Whether it has done all that must come before it serves. */
  boolean isEstablished();

  /** Begins a turn, if the term still lasts: proposes everything that has built up. */
  void propose();

  /** Answers the commands of an entry that it logged. */
  void answer(Proposer.Committed entry);

  /** Follows a turn's last entry. */
  default void flushAnswers() {}

  /** Tells everyone still waiting whether their command may yet commit. */
  default void depose() {
    proposer().depose();
  }

  default int shard() {
    return proposer().shard();
  }

  default long fencingToken() {
    return proposer().fencingToken();
  }

  /** Logs one of the node's own commands. */
  default void enqueue(ByteString command, Completion answer) {
    proposer().enqueue(command, answer);
  }

  /** Makes one of the node's own confirmed reads. */
  default void read(Supplier<ByteString> look, Completion answer) {
    proposer().read(ConfirmedReads.Reader.NODE, 0, look, answer);
  }
}
