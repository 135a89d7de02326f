import com.google.protobuf.ByteString;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Save;
import gavel.storage.SegmentLog;

/** Times syncs within one segment, on the class path of any build: Syncs FOLDER BYTES... */
void main(String[] args) throws Exception {
  for (String size : List.of(args).subList(1, args.length)) {
    int bytes = Integer.parseInt(size);
    var entry = Entry.newBuilder().setCommand(ByteString.copyFrom(new byte[bytes]));
    var save = ShardSave.newBuilder().setSave(Save.newBuilder().addEntries(entry));
    WalBatch batch = WalBatch.newBuilder().addSaves(save).build();
    Path folder = Files.createTempDirectory(Path.of(args[0]), "log");
    var nanos = new long[3000];
    var synced = new Semaphore(0);
    long room = nanos.length * (bytes + 8192L);
    try (var log = new SegmentLog(folder, room, Runnable::run, Throwable::printStackTrace)) {
      log.replay(_ -> {});
      log.append(batch.toBuilder().setCheckpoint(Checkpoint.newBuilder()).build(), synced::release);
      synced.acquire();
      long written = bytesWritten();
      for (int i = 0; i < nanos.length; i++) {
        long start = System.nanoTime();
        log.append(batch, synced::release);
        synced.acquire();
        nanos[i] = System.nanoTime() - start;
      }
      Arrays.sort(nanos);
      System.out.printf(
          "%d B: p50 %.3f, p99 %.2f ms, %d B written a sync%n",
          bytes,
          nanos[nanos.length / 2] / 1e6,
          nanos[nanos.length * 99 / 100] / 1e6,
          (bytesWritten() - written) / nanos.length);
    }
  }
}

long bytesWritten() throws IOException {
  return Files.readAllLines(Path.of("/proc/self/io")).stream()
      .filter(line -> line.startsWith("write_bytes"))
      .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
      .sum();
}
