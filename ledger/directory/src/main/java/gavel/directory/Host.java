package gavel.directory;

import com.google.protobuf.ByteString;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Waiver;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger node does for its {@link Agent}. The agent repeats itself until it sees the effect,
 * so a request that cannot be met now, or is already met, is ignored.
 */
public interface Host {
  /**
   * Sends to another ledger node, dialling its address if need be. It may be lost. A seed's name
   * may be empty. Whatever comes back on that link goes to {@link Agent#received}.
   */
  void send(Node to, Control control);

  /** This node's replicas in shard order, without tombstones. Called a few times a second. */
  List<ReplicaStatus> replicas();

  /**
   * Some of a shard's sales, from after this one, each with its house and whether it has finished.
   * Null unless this node serves the shard.
   */
  @Nullable List<SalePlacement> sales(int shard, String after, int max);

  /** Likewise the one with this id. Null too if there is none. */
  @Nullable SalePlacement sale(int shard, String id);

  /**
   * The sales that may have finished, or begun again, in this node's replica since the last call.
   */
  List<String> takeRelisted(int shard);

  /**
   * Logs a command in the directory's shard. Calls back once: with the result after it is applied
   * here, or with null if this node is not, or stops being, the owner.
   */
  void propose(ByteString command, Consumer<@Nullable ByteString> done);

  /** Queries the directory's shard once a quorum has confirmed this owner. Null as above. */
  void read(ByteString query, Consumer<@Nullable ByteString> done);

  /** Queries whatever this node's replica of the directory has applied. Null if it has none. */
  @Nullable ByteString readLocal(ByteString query);

  /**
   * Creates an empty, unproven replica with these first voters. A replica that a Raft message
   * created, and that knows no members yet, takes them too. Any other, or a tombstone, is left.
   */
  void found(int shard, List<String> voters);

  /**
   * Has the shard's next owner take a token above this one. It is for a shard that this node owns,
   * which then holds an election, or whose replica here is new.
   */
  void raiseToken(int shard, long fencingToken);

  /** On a shard that this node owns. */
  void addLearner(int shard, String node);

  /** On a shard that this node owns. {@code replaced} is the voter that is to go next, or "". */
  void promote(int shard, String node, String replaced);

  /** Removes a voter or a learner, never this node, from a shard that this node owns. */
  void remove(int shard, String node);

  /** Hands a shard that this node owns to another voter, and returns whether that began. */
  boolean transfer(int shard, String node);

  /** Says which voter should stand first if this node, which owns the shard, is lost. */
  void nominate(int shard, String node);

  /**
   * Tells this node's replica what other nodes say of its shard.
   *
   * @return whether it must still hear from the archive's store
   */
  boolean orient(int shard, RecoveryHints recoveryHints);

  /** Tells a removed replica whom the directory lists, and at which index. */
  default void tellRemoved(int shard, Position listed) {}

  /** Whether its replica has been proven since this node started, and so is no old copy. */
  boolean hasBeenProven(int shard);

  /** Gives this node's replica an operator's word about lost disks, if it is waiting for any. */
  void vouch(int shard, Waiver waiver);

  /** It tells whether a restore would have all that the directory's owner has applied by now. */
  default BooleanSupplier directoryArchived() {
    return () -> true;
  }

  default boolean lacksArchive() {
    return false;
  }

  /** Where this node posts settlements, or "". */
  default String accountsUrl() {
    return "";
  }
}
