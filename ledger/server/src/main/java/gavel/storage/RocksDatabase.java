package gavel.storage;

import gavel.files.Folders;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.ReadOnlyStore;
import gavel.ports.Store;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The state database on RocksDB, with a keyspace's number in front of each key. RocksDB's own
 * write-ahead log is off, because the replicated log already is one: durable means flushed.
 */
public final class RocksDatabase implements Database, AutoCloseable {
  static final int FILES_FOR_A_COMPACTION = 6;

  private static final long MEBIBYTE = 1 << 20;

  private final BackgroundErrors errors;
  private final Options options;
  private final WriteOptions unlogged;
  private final RocksDB db;
  private final Executor loop;
  private final Worker writer;
  private final Worker flusher;
  private final Worker reader;
  private final Worker querier;
  private final Worker loader;
  private final Worker compactor;
  private final TableLoader tables;
  private final File disk;
  private volatile Space space;

  /** The keyspaces whose last pairs have yet to come. */
  private final Set<Long> loading = ConcurrentHashMap.newKeySet();

  public RocksDatabase(Path folder, Executor loop, Consumer<Throwable> onFailure)
      throws IOException {
    this.loop = loop;
    this.disk = folder.toFile();
    this.errors = new BackgroundErrors(onFailure);
    this.options = options().setListeners(List.of(errors));
    this.unlogged = new WriteOptions().setDisableWAL(true);
    try {
      this.db = RocksDB.open(options, Folders.create(folder).toString());
    } catch (RocksDBException e) {
      // A missing file or a garbled CURRENT is damage too; a full disk is not.
      if (String.valueOf(e.getMessage()).contains("No such file")) {
        throw new DamagedDiskException("the state database lacks a file: " + e.getMessage(), e);
      }
      throw failure(e);
    }
    this.space = measureDisk();
    this.writer = new Worker("state-write", onFailure);
    this.flusher = new Worker("state-flush", onFailure);
    this.reader = new Worker("state-read", onFailure);
    this.querier = new Worker("state-query", onFailure);
    this.loader = new Worker("state-load", onFailure);
    this.compactor = new Worker("state-compact", onFailure);
    this.tables = new TableLoader(db, options, folder.resolve("loading"));
  }

  /** Loads RocksDB without leaving a copy of its library behind each time a node is killed. */
  public static synchronized void loadLibrary() throws IOException {
    if (Boolean.getBoolean("gavel.unpacked")) {
      RocksDB.loadLibrary();
      return;
    }
    Path folder = Files.createTempDirectory("gavel-rocksdb");
    NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    RocksDB.loadLibrary();
    DataFolder.delete(folder);
  }

  private static Options options() {
    var table =
        new BlockBasedTableConfig()
            .setFilterPolicy(new BloomFilter(12))
            .setBlockCache(new LRUCache(64 * MEBIBYTE, 2))
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    // Compaction keeps its usual priority: it takes locks that the node's loop needs for reads.
    return new Options()
        .setCreateIfMissing(true)
        .setTableFormatConfig(table)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(32 * MEBIBYTE)
        .setMaxWriteBufferNumber(3)
        // Each flush spans all tables, so merging it rewrites the whole first level. Below that,
        // files of appended rows overlap nothing, and move down as they are.
        .setLevel0FileNumCompactionTrigger(FILES_FOR_A_COMPACTION)
        .setMaxBytesForLevelBase(16 * MEBIBYTE)
        .setTargetFileSizeBase(16 * MEBIBYTE)
        // A new bidder's look-up, or a new command's, is a miss.
        .setMemtablePrefixBloomSizeRatio(0.05)
        .setMemtableWholeKeyFiltering(true)
        // Trickle files to the disk, so that the log's syncs never queue behind a large one.
        .setBytesPerSync(MEBIBYTE / 2)
        .setAvoidFlushDuringShutdown(true)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2);
  }

  @Override
  public byte @Nullable [] get(long keyspace, byte[] key) {
    try {
      return db.get(prefixed(keyspace, key));
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public Cursor cursor(long keyspace, byte[] from, byte @Nullable [] to) {
    return new RocksCursor(
        prefixed(keyspace, from), to == null ? startOf(keyspace + 1) : prefixed(keyspace, to));
  }

  @Override
  public List<Long> keyspaces() {
    List<Long> keyspaces = new ArrayList<>();
    long next = 0;
    while (true) {
      try (var cursor = new RocksCursor(startOf(next), startOf(Long.MAX_VALUE))) {
        if (!cursor.next()) {
          return keyspaces;
        }
        keyspaces.add(ByteBuffer.wrap(cursor.iterator.key()).getLong());
        next = keyspaces.getLast() + 1;
      }
    }
  }

  @Override
  public void write(List<Changes> changes, boolean durable, Runnable done) {
    writer.submit(
        () -> {
          writeNow(changes);
          if (durable) {
            flusher.submit(
                () -> {
                  flushNow();
                  loop.execute(done);
                });
          } else {
            loop.execute(done);
          }
        });
  }

  private void writeNow(List<Changes> changes) {
    try (var batch = new WriteBatch()) {
      for (Changes keyspace : changes) {
        // The memtable takes keys in order faster.
        List<Map.Entry<byte[], byte[]>> pairs = new ArrayList<>();
        keyspace.pairs().forEach(pairs::add);
        pairs.sort((a, b) -> Arrays.compareUnsigned(a.getKey(), b.getKey()));
        for (var pair : pairs) {
          byte[] key = prefixed(keyspace.keyspace(), pair.getKey());
          if (Database.isDeleted(pair.getValue())) {
            batch.delete(key);
          } else {
            batch.put(key, pair.getValue());
          }
        }
      }
      db.write(unlogged, batch);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private void flushNow() {
    // By default a flush first waits for compaction to catch up, while the log grows untrimmed.
    // This way RocksDB slows its writes instead, which the node answers by taking less work.
    try (var wait = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      db.flush(wait);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void load(Changes sorted, boolean last, Runnable done) {
    long keyspace = sorted.keyspace();
    if (last) {
      loading.remove(keyspace);
    } else {
      loading.add(keyspace);
    }
    loader.submit(
        () -> {
          try {
            for (var pair : sorted.pairs()) {
              tables.put(keyspace, prefixed(keyspace, pair.getKey()), pair.getValue());
            }
            tables.commit(keyspace, last);
          } catch (RocksDBException e) {
            throw failure(e);
          }
          loop.execute(done);
        });
  }

  @Override
  public Space space() {
    reader.submit(() -> space = measureDisk());
    return space;
  }

  private Space measureDisk() {
    return new Space(disk.getUsableSpace(), disk.getTotalSpace());
  }

  @Override
  public void inBackground(Runnable work, Runnable done) {
    reader.submit(
        () -> {
          work.run();
          loop.execute(done);
        });
  }

  @Override
  public void read(long keyspace, Consumer<Store> work, Runnable done) {
    querier.submit(
        () -> {
          Snapshot moment = db.getSnapshot();
          try (var then = new ReadOptions().setSnapshot(moment)) {
            work.accept(
                new ReadOnlyStore(
                    key -> getWith(then, prefixed(keyspace, key)),
                    (from, to) ->
                        new RocksCursor(prefixed(keyspace, from), prefixed(keyspace, to), moment)));
          } finally {
            db.releaseSnapshot(moment);
          }
          loop.execute(done);
        });
  }

  private byte @Nullable [] getWith(ReadOptions reading, byte[] key) {
    try {
      return db.get(reading, key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void clear(long keyspace) {
    Worker.Job delete = () -> db.deleteRange(unlogged, startOf(keyspace), startOf(keyspace + 1));
    if (loading.remove(keyspace)) {
      loader.submit(() -> tables.drop(keyspace));
      loader.submit(delete);
    } else {
      writer.submit(delete);
    }
  }

  /** Deletions are too small to bring about a compaction of the large values beneath them. */
  @Override
  public void reclaim(long keyspace, byte[] from, byte[] to) {
    compactor.submit(
        () -> {
          try (var beside = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
            db.compactRange(
                db.getDefaultColumnFamily(),
                prefixed(keyspace, from),
                prefixed(keyspace, to),
                beside);
          }
        });
  }

  @Override
  public void close() {
    compactor.close();
    reader.close();
    querier.close();
    loader.close();
    tables.close();
    writer.close();
    flusher.close();
    db.close();
    unlogged.close();
    options.close();
    errors.close();
  }

  private static byte[] startOf(long keyspace) {
    return prefixed(keyspace, new byte[0]);
  }

  private static byte[] prefixed(long keyspace, byte[] key) {
    return ByteBuffer.allocate(Long.BYTES + key.length).putLong(keyspace).put(key).array();
  }

  private static RuntimeException failure(RocksDBException e) {
    String message = "the state database failed: " + e.getMessage();
    return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption
        ? new DamagedDiskException(message, e)
        : new IllegalStateException(message, e);
  }

  /** RocksDB only notes a compaction that has failed for lack of room, and later stops writing. */
  private static final class BackgroundErrors extends AbstractEventListener {
    private final Consumer<Throwable> onFailure;

    BackgroundErrors(Consumer<Throwable> onFailure) {
      super(EnabledEventCallback.ON_BACKGROUND_ERROR);
      this.onFailure = onFailure;
    }

    @Override
    public void onBackgroundError(BackgroundErrorReason reason, Status status) {
      onFailure.accept(failure(new RocksDBException(status)));
    }
  }

  private final class RocksCursor implements Cursor {
    private final Slice end;
    private final ReadOptions bounded;
    private final RocksIterator iterator;
    private boolean onPair;
    private byte[] key = {};

    RocksCursor(byte[] from, byte[] to) {
      this(from, to, null);
    }

    RocksCursor(byte[] from, byte[] to, @Nullable Snapshot moment) {
      end = new Slice(to);
      bounded = new ReadOptions().setIterateUpperBound(end).setSnapshot(moment);
      iterator = db.newIterator(bounded);
      iterator.seek(from);
    }

    @Override
    public boolean next() {
      if (onPair) {
        iterator.next();
      }
      onPair = iterator.isValid();
      if (onPair) {
        byte[] stored = iterator.key();
        key = Arrays.copyOfRange(stored, Long.BYTES, stored.length);
        return true;
      }
      try {
        iterator.status();
        return false;
      } catch (RocksDBException e) {
        throw failure(e);
      }
    }

    @Override
    public byte[] key() {
      return key;
    }

    @Override
    public byte[] value() {
      return iterator.value();
    }

    @Override
    public void close() {
      iterator.close();
      bounded.close();
      end.close();
    }
  }
}
