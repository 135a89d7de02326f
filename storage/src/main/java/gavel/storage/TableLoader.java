package gavel.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes sorted pairs as finished table files and hands those to RocksDB, which spares them the
 * memtable, a flush and a compaction. For one thread.
 */
final class TableLoader implements AutoCloseable {
  private final RocksDB db;
  private final Options options;
  private final Path folder;
  private final EnvOptions trickled;
  private final IngestExternalFileOptions moved =
      new IngestExternalFileOptions().setMoveFiles(true);
  private final Map<Long, SstFileWriter> bySpace = new HashMap<>();

  /** Empties {@code folder} of what a crash left unfinished. */
  TableLoader(RocksDB db, Options options, Path folder) throws IOException {
    this.db = db;
    this.options = options;
    this.folder = folder;
    DataFolder.delete(folder);
    Files.createDirectories(folder);
    trickled = new EnvOptions().setBytesPerSync(options.bytesPerSync());
  }

  void put(long space, byte[] key, byte[] value) throws RocksDBException {
    SstFileWriter table = bySpace.get(space);
    if (table == null) {
      table = new SstFileWriter(trickled, options);
      bySpace.put(space, table);
      table.open(fileOf(space).toString());
    }
    table.put(key, value);
  }

  /** Makes what has been put readable and durable, if it fills a file or is the {@code last}. */
  void commit(long space, boolean last) throws RocksDBException, IOException {
    SstFileWriter table = bySpace.get(space);
    if (table != null && (last || table.fileSize() >= options.targetFileSizeBase())) {
      table.finish();
      db.ingestExternalFile(List.of(fileOf(space).toString()), moved);
      drop(space);
    }
  }

  /** Forgets what has been put since the last file. */
  void drop(long space) throws IOException {
    SstFileWriter table = bySpace.remove(space);
    if (table != null) {
      table.close();
      Files.deleteIfExists(fileOf(space));
    }
  }

  private Path fileOf(long space) {
    return folder.resolve(space + ".sst");
  }

  @Override
  public void close() {
    bySpace.values().forEach(SstFileWriter::close);
    moved.close();
    trickled.close();
  }
}
