package gavel.ledger;

import com.google.protobuf.UnsafeByteOperations;
import gavel.ledger.disk.Database;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ports.Link;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Export;
import gavel.protocol.directory.Pairs;
import gavel.protocol.wire.Message;
import java.util.HashMap;
import java.util.Map;

/** Lets the backup command read shards' states, a piece for each request so that bids go first. */
final class Exports {
  private static final int MAX_OPEN = 4;

  private record Open(int shard, Database.Cursor cursor) {}

  private final Replicas replicas;
  private final int pieceBytes;
  private final Map<Link, Open> open = new HashMap<>();

  Exports(Replicas replicas, int pieceBytes) {
    this.replicas = replicas;
    this.pieceBytes = pieceBytes;
  }

  void received(Link link, Control control) {
    Answer answer = next(link, control.getAsk().getExport());
    link.send(
        Message.newBuilder()
            .setControl(Control.newBuilder().setId(control.getId()).setAnswer(answer))
            .build());
  }

  private Answer next(Link link, Export export) {
    if (export.getFirst()) {
      closed(link);
      Replica replica = replicas.get(export.getShard());
      if (open.size() < MAX_OPEN
          && replica != null
          && replica.state().index() >= export.getMinIndex()
          && !replica.state().lacksPacks()) {
        open.put(link, new Open(export.getShard(), replica.state().snapshotWithPacks()));
      }
    }
    Open reading = open.get(link);
    if (reading == null || reading.shard != export.getShard()) {
      return Answer.newBuilder()
          .setStatus(Answer.Status.UNAVAILABLE)
          .setDetail("the replica is behind, or busy with other backups")
          .build();
    }
    Pairs.Builder pairs = Pairs.newBuilder().setShard(reading.shard);
    for (int bytes = 0; bytes < pieceBytes; ) {
      if (!reading.cursor.next()) {
        closed(link);
        return Answer.newBuilder().setPairs(pairs.setLast(true)).build();
      }
      var key = UnsafeByteOperations.unsafeWrap(reading.cursor.key());
      var value = UnsafeByteOperations.unsafeWrap(reading.cursor.value());
      pairs.addKeys(key).addValues(value);
      bytes += key.size() + value.size();
    }
    return Answer.newBuilder().setPairs(pairs).build();
  }

  void closed(Link link) {
    Open reading = open.remove(link);
    if (reading != null) {
      reading.cursor.close();
    }
  }
}
