package gavel.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
 * memtable, a flush and a compaction. All of a keyspace's files go in as one record of RocksDB's
 * manifest, so even a manifest that loses its end cannot leave a part of them. For one thread.
 */
final class TableLoader implements AutoCloseable {
  private final RocksDB db;
  private final Options options;
  private final Path folder;
  private final EnvOptions trickled;
  private final IngestExternalFileOptions moved =
      new IngestExternalFileOptions().setMoveFiles(true);
  private final Map<Long, SstFileWriter> byKeyspace = new HashMap<>();
  private final Map<Long, List<Path>> files = new HashMap<>();

  /** Empties {@code folder} of what a crash left unfinished. */
  TableLoader(RocksDB db, Options options, Path folder) throws IOException {
    this.db = db;
    this.options = options;
    this.folder = folder;
    DataFolder.delete(folder);
    Files.createDirectories(folder);
    trickled = new EnvOptions().setBytesPerSync(options.bytesPerSync());
  }

  void put(long keyspace, byte[] key, byte[] value) throws RocksDBException {
    SstFileWriter table = byKeyspace.get(keyspace);
    if (table == null) {
      table = new SstFileWriter(trickled, options);
      byKeyspace.put(keyspace, table);
      List<Path> begun = files.computeIfAbsent(keyspace, _ -> new ArrayList<>());
      begun.add(folder.resolve(keyspace + "-" + begun.size() + ".sst"));
      table.open(begun.getLast().toString());
    }
    table.put(key, value);
  }

  /** Ends a file that is full. After the {@code last} pairs, makes all readable and durable. */
  void commit(long keyspace, boolean last) throws RocksDBException, IOException {
    SstFileWriter table = byKeyspace.get(keyspace);
    if (table != null && (last || table.fileSize() >= options.targetFileSizeBase())) {
      table.finish();
      table.close();
      byKeyspace.remove(keyspace);
    }
    if (last && files.containsKey(keyspace)) {
      db.ingestExternalFile(files.get(keyspace).stream().map(Path::toString).toList(), moved);
      drop(keyspace);
    }
  }

  /** Forgets what has been put in a keyspace and is not readable yet. */
  void drop(long keyspace) throws IOException {
    SstFileWriter table = byKeyspace.remove(keyspace);
    if (table != null) {
      table.close();
    }
    for (Path file : files.getOrDefault(keyspace, List.of())) {
      Files.deleteIfExists(file);
    }
    files.remove(keyspace);
  }

  @Override
  public void close() {
    byKeyspace.values().forEach(SstFileWriter::close);
    moved.close();
    trickled.close();
  }
}
