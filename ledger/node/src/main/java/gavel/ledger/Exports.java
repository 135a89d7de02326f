package gavel.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.ledger.archive.ColdPacks;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ports.Link;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Export;
import gavel.protocol.directory.Pairs;
import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the backup command read shards' states, a piece for each request so that bids go first. */
final class Exports {
  private static final int MAX_OPEN = 4;

  /** A shard's rows and held packs, and then the marks that say which others are cold. */
  private static final class Open {
    final Replica replica;
    final Database.Cursor held;
    final Database.Cursor marks;
    boolean allHeldRead;

    Open(Replica replica) {
      this.replica = replica;
      held = replica.state().snapshotWithPacks();
      marks = replica.state().packs().marks();
    }
  }

  private final Replicas replicas;
  private final @Nullable ColdPacks cold;
  private final int pieceBytes;
  private final Map<Link, Open> open = new HashMap<>();

  Exports(Replicas replicas, @Nullable ColdPacks cold, int pieceBytes) {
    this.replicas = replicas;
    this.cold = cold;
    this.pieceBytes = pieceBytes;
  }

  void received(Link link, Control control) {
    Export export = control.getAsk().getExport();
    Consumer<Answer> reply =
        answer ->
            link.send(
                Message.newBuilder()
                    .setControl(Control.newBuilder().setId(control.getId()).setAnswer(answer))
                    .build());
    if (export.getFirst()) {
      begin(link, export);
    }
    Open reading = open.get(link);
    if (reading == null || reading.replica.shard() != export.getShard()) {
      reply.accept(unavailable("the replica is behind, or busy with other backups"));
      return;
    }
    Pairs.Builder pairs = Pairs.newBuilder().setShard(export.getShard());
    List<ByteString> ids = new ArrayList<>();
    if (readHeld(reading, pairs)
        && !reading.replica.state().packs().readColdIds(reading.marks, ids, ColdPacks.PIECE)) {
      pairs.setLast(true);
      closed(link);
    }
    if (cold == null || ids.isEmpty()) {
      reply.accept(Answer.newBuilder().setPairs(pairs).build());
      return;
    }
    cold.read(
        reading.replica,
        ids,
        packs -> {
          packs.ifPresent(all -> all.forEach((id, pack) -> add(pairs, ShardPacks.keyOf(id), pack)));
          reply.accept(
              packs.isPresent()
                  ? Answer.newBuilder().setPairs(pairs).build()
                  : unavailable("the archive's store has not given some past sales"));
        });
  }

  private void begin(Link link, Export export) {
    closed(link);
    Replica replica = replicas.get(export.getShard());
    if (open.size() < MAX_OPEN
        && replica != null
        && replica.state().index() >= export.getMinIndex()
        && !replica.state().lacksPacks()) {
      open.put(link, new Open(replica));
    }
  }

  /** Returns whether none is left. */
  private boolean readHeld(Open reading, Pairs.Builder pairs) {
    for (int bytes = 0; bytes < pieceBytes && !reading.allHeldRead; ) {
      reading.allHeldRead = !reading.held.next();
      bytes += reading.allHeldRead ? 0 : add(pairs, reading.held.key(), reading.held.value());
    }
    return reading.allHeldRead;
  }

  private static int add(Pairs.Builder pairs, byte[] key, byte[] value) {
    pairs.addKeys(UnsafeByteOperations.unsafeWrap(key));
    pairs.addValues(UnsafeByteOperations.unsafeWrap(value));
    return key.length + value.length;
  }

  private static Answer unavailable(String why) {
    return Answer.newBuilder().setStatus(Answer.Status.UNAVAILABLE).setDetail(why).build();
  }

  void closed(Link link) {
    Open reading = open.remove(link);
    if (reading != null) {
      reading.held.close();
      reading.marks.close();
    }
  }
}
