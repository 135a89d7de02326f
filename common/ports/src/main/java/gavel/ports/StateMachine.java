package gavel.ports;

import com.google.protobuf.ByteString;
import gavel.protocol.disk.Batch;
import java.util.List;

/**
 * What a shard's log drives. Its whole state is in a {@link Store}, so a new instance over the same
 * store behaves the same, and replicas that applied the same entries hold the same bytes.
 */
public interface StateMachine {
  /** No bid is this long. Such commands have their own, smaller room in an owner's queue. */
  int BULK_COMMAND_BYTES = 4 << 10;

  /** The shorter commands that a lane may have unanswered at an owner that has granted nothing. */
  int FIRST_CREDIT = 4096;

  /**
   * Applies one committed entry, and has written all its changes to the store when it returns, or
   * left them to {@link Store#beforeSaving}. A command that makes no sense gets a refusal; an
   * exception stops the node.
   *
   * @param fencingToken the fencing token of the owner that logged the entry
   * @param batch its stamp is never less than the last entry's
   * @return one result for each command, in order
   */
  Results apply(long fencingToken, Batch batch);

  /** Applies an entry for which nothing was delayed. */
  default Results apply(long fencingToken, long stamp, List<ByteString> commands) {
    return apply(fencingToken, Batch.newBuilder().setStamp(stamp).addAllCommands(commands).build());
  }

  /** Answers from the applied state, without writing to the store. */
  ByteString query(ByteString query);

  /** The oldest format whose nodes can read this state and the log behind it. */
  int format();

  /** The format that a node must know before it is sent this command, if above {@link #format}. */
  int formatToRead(ByteString command);

  /** The number of the last of its {@link Packs} that was made, or 0. */
  default long lastPack() {
    return 0;
  }

  /** The first ids after this one of the packs that the state refers to. */
  default List<ByteString> packsAfter(ByteString id, int most) {
    return List.of();
  }

  default boolean refersToPack(ByteString id) {
    return false;
  }
}
