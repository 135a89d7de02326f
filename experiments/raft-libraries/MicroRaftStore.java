import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The cheapest store that really syncs: checksummed writes round one preallocated file. It cannot
 * be read back, which favours MicroRaft.
 */
final class MicroRaftStore implements RaftStore {
  private static final long FILE_BYTES = 48 << 20;

  private final FileChannel file;
  private final ByteBuffer unsynced = ByteBuffer.allocateDirect(32 << 20);

  MicroRaftStore(Path folder) throws IOException {
    file = FileChannel.open(folder.resolve("log"), CREATE, WRITE);
    // In pages, as SegmentLog does it, so that a sync writes no more than it must.
    for (var page = ByteBuffer.allocateDirect(4096); file.position() < FILE_BYTES; ) {
      file.write(page.clear());
    }
    file.position(0).force(true);
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
    var vote = (MicroRaftNode.Member) state.getVotedFor();
    unsynced.putInt(state.getTerm()).putInt(vote == null ? -1 : vote.number());
    flush();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      byte[] batch = (byte[]) entry.getOperation();
      unsynced.putLong(entry.getIndex()).putInt(entry.getTerm()).putInt(batch.length).put(batch);
    }
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    unsynced.putLong(chunk.getIndex()).putLong((Long) chunk.getOperation());
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    unsynced.putLong(-index);
  }

  @Override
  public void flush() throws IOException {
    if (unsynced.position() == 0) {
      return;
    }
    var checksum = new CRC32C();
    checksum.update(unsynced.duplicate().flip());
    unsynced.putInt((int) checksum.getValue()).flip();
    if (file.position() + unsynced.remaining() > FILE_BYTES) {
      file.position(0);
    }
    while (unsynced.hasRemaining()) {
      file.write(unsynced);
    }
    file.force(false);
    unsynced.clear();
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}
}
