package gavel.cli.operator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import gavel.ledger.archive.Shelf;
import gavel.ledger.disk.ShardPacks;
import gavel.ports.Background;
import gavel.ports.PackIds;
import gavel.protocol.directory.BackupPart;
import gavel.protocol.directory.Pairs;
import gavel.storage.archive.PatientStore;
import gavel.storage.archive.SideBySide;
import gavel.storage.archive.Stores;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipException;

/**
 * Copies a backup's packs to a running cluster's store. A ledger takes only a pack whose digest it
 * knows, so the file needs no signature.
 */
final class BackedUpPacks {
  private static final int AT_ONCE = 16;

  private final Shelf usual;

  private final long now = System.currentTimeMillis();

  BackedUpPacks(String url, Secrets secrets, String cluster) throws IOException {
    Stores.requireLedgersUser(url, cluster);
    String edition = Stores.cold(url, secrets.archive(), false).edition();
    var store = new PatientStore(Stores.open(url, secrets.archive()), ArchiveRestore.TIMEOUT);
    usual = new Shelf(store, cluster, edition);
  }

  /** Returns how many it has. */
  long shelve(Path backup, BackupReader reader) throws IOException {
    usual.announce();
    long count = 0;
    List<Background.Job<ByteString>> jobs = new ArrayList<>();
    try (InputStream in = reader.open()) {
      for (BackupPart part; (part = BackupPart.parseDelimitedFrom(in)) != null; ) {
        Pairs pairs = part.getPairs();
        for (int i = 0; i < pairs.getKeysCount(); i++) {
          byte[] key = pairs.getKeys(i).toByteArray();
          byte[] pack = pairs.getValues(i).toByteArray();
          if (ShardPacks.isPack(key) && PackIds.matches(ShardPacks.idIn(key), pack)) {
            jobs.add(() -> shelve(pairs.getShard(), ShardPacks.idIn(key), pack));
          }
          count += jobs.size() == AT_ONCE ? finish(jobs) : 0;
        }
      }
    } catch (ZipException | EOFException | InvalidProtocolBufferException e) {
      throw new CommandFailure(
          "%s is damaged or is not a backup (%s); packs taken from it: %d"
              .formatted(backup, e, count + finish(jobs)),
          e);
    }
    return count + finish(jobs);
  }

  private static int finish(List<Background.Job<ByteString>> jobs) throws IOException {
    int done = SideBySide.run(jobs).size();
    jobs.clear();
    return done;
  }

  private ByteString shelve(int shard, ByteString id, byte[] pack) throws IOException {
    usual.mend(shard, id, pack, now);
    return id;
  }
}
