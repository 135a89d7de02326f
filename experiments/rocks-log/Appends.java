import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import gavel.ledger.disk.Wal;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.WalBatch;
import gavel.storage.RocksLog;
import gavel.storage.SegmentLog;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDB;

/** Times synced appends to one log, alone: Appends segments|rocks FOLDER BYTES COUNT. */
static final long SEGMENT_BYTES = 16 << 20;

void main(String[] args) throws Exception {
  RocksDB.loadLibrary();
  Path folder = Files.createTempDirectory(Path.of(args[1]), "log");
  Consumer<Throwable> stop =
      failure -> {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
      };
  Executor inline = Runnable::run;
  Wal log =
      args[0].equals("rocks")
          ? new RocksLog(folder, SEGMENT_BYTES, inline, stop)
          : new SegmentLog(folder, SEGMENT_BYTES, inline, stop);
  long opened = System.nanoTime();
  log.replay(_ -> {});
  opened = System.nanoTime() - opened;

  var bytes = new byte[Integer.parseInt(args[2])];
  new Random(1).nextBytes(bytes);
  var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(bytes));
  var payload = UnknownFieldSet.newBuilder().addField(99, field.build()).build();
  WalBatch plain = WalBatch.newBuilder().setUnknownFields(payload).build();
  WalBatch checkpoint = plain.toBuilder().setCheckpoint(Checkpoint.getDefaultInstance()).build();

  var nanos = new long[Integer.parseInt(args[3])];
  var synced = new Semaphore(0);
  long written = bytesWritten();
  for (int i = 0; i < nanos.length; i++) {
    boolean startsSegment = i % (SEGMENT_BYTES / (bytes.length + 512)) == 0;
    long start = System.nanoTime();
    log.append(startsSegment ? checkpoint : plain, synced::release);
    synced.acquire();
    nanos[i] = System.nanoTime() - start;
    if (startsSegment) {
      log.keepNewest(2);
    }
  }
  ((AutoCloseable) log).close();
  written = bytesWritten() - written;
  Arrays.sort(nanos);
  System.out.printf(
      "%s %d B: p50 %.2f, p99 %.2f, max %.1f ms; wrote %.2fx; created in %d ms%n",
      args[0],
      bytes.length,
      nanos[nanos.length / 2] / 1e6,
      nanos[nanos.length * 99 / 100] / 1e6,
      nanos[nanos.length - 1] / 1e6,
      (double) written / nanos.length / bytes.length,
      opened / 1_000_000);
}

long bytesWritten() throws IOException {
  return Files.readAllLines(Path.of("/proc/self/io")).stream()
      .filter(line -> line.startsWith("write_bytes"))
      .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
      .sum();
}
