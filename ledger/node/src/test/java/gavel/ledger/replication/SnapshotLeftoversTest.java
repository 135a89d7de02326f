package gavel.ledger.replication;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.disk.ScriptedDisk;
import gavel.protocol.raft.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What each end does with a snapshot that breaks off. */
class SnapshotLeftoversTest {
  private final ScriptedDisk disk = new ScriptedDisk();

  @Test
  void aStartClearsAHalfLoadedKeyspaceAndNeverGivesItOutAgain() {
    disk.keyspaces.addAll(List.of(Keyspaces.LOCAL, 1L, 2L));

    var keyspaces = new Keyspaces(new StillLoop(), disk, List.of(1L));

    assertThat(disk.keyspaces).containsExactly(Keyspaces.LOCAL, 1L);
    assertThat(keyspaces.newId()).isEqualTo(3);
  }

  @Test
  void theSendersCursorIsClosedAfterAReadThatIsWaiting() {
    var cursor = new EmptyCursor();
    var stream =
        new SnapshotStream(1, "peer", disk, cursor, RaftMessage.getDefaultInstance(), 1, _ -> {});

    stream.sendNext(100, () -> {});
    stream.close();
    disk.background.forEach(Runnable::run);

    assertThat(cursor.calls).containsExactly("next", "close");
  }

  private static final class EmptyCursor implements Database.Cursor {
    final List<String> calls = new ArrayList<>();

    @Override
    public boolean next() {
      calls.add("next");
      return false;
    }

    @Override
    public byte[] key() {
      throw new IllegalStateException();
    }

    @Override
    public byte[] value() {
      throw new IllegalStateException();
    }

    @Override
    public void close() {
      calls.add("close");
    }
  }
}
