package gavel.simulator;

import gavel.ledger.disk.Wal;
import gavel.protocol.disk.WalBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A write-ahead log in memory. */
final class SimWal implements Wal {
  /** What outlives a process. */
  static final class Contents {
    private final List<WalBatch> batches = new ArrayList<>();
    private boolean lastIsUnsynced;

    /** A torn batch fails its checksum, so it is as good as unwritten. */
    void interrupt(World world) {
      if (lastIsUnsynced && world.chance(0.6)) {
        batches.removeLast();
        lastIsUnsynced = false;
      }
    }

    Contents copy() {
      Contents copy = new Contents();
      copy.batches.addAll(batches);
      copy.lastIsUnsynced = lastIsUnsynced;
      return copy;
    }
  }

  private final SimDisk disk;
  private final Contents contents;
  private final SimProcess process;
  private int segmentsToKeep = Integer.MAX_VALUE;

  SimWal(SimDisk disk, Contents contents, SimProcess process) {
    this.disk = disk;
    this.contents = contents;
    this.process = process;
  }

  @Override
  public void replay(Consumer<WalBatch> reader) {
    contents.lastIsUnsynced = false;
    contents.batches.forEach(reader);
  }

  @Override
  public void append(WalBatch batch, Runnable synced) {
    Check.NO_CRASH.require(!contents.lastIsUnsynced, () -> "two appends at once");
    contents.batches.add(batch);
    contents.lastIsUnsynced = true;
    disk.later(
        process,
        () -> {
          contents.lastIsUnsynced = false;
          trim();
          process.execute(synced);
        });
  }

  @Override
  public long footprint(WalBatch batch) {
    return batch.getSerializedSize() + 512L;
  }

  @Override
  public void keepNewest(int segments) {
    segmentsToKeep = segments;
    if (!contents.lastIsUnsynced) {
      trim();
    }
  }

  private void trim() {
    if (segmentsToKeep == Integer.MAX_VALUE) {
      return;
    }
    List<WalBatch> batches = contents.batches;
    int[] starts =
        IntStream.range(0, batches.size()).filter(i -> batches.get(i).hasCheckpoint()).toArray();
    if (starts.length > segmentsToKeep) {
      batches.subList(0, starts[starts.length - segmentsToKeep]).clear();
    }
    segmentsToKeep = Integer.MAX_VALUE;
  }
}
