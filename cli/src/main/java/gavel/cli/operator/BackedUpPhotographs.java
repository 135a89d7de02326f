package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.gateway.photographs.PhotographNames;
import gavel.ledger.disk.Workspace;
import gavel.ledger.restore.Restore;
import gavel.ports.ObjectStore;
import gavel.protocol.directory.BackupPart;
import gavel.storage.ScratchDatabase;
import gavel.storage.archive.Stores;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Copies photographs into a backup, and out again. */
final class BackedUpPhotographs {
  private BackedUpPhotographs() {}

  /** Call after the shards have been copied, so that it finds all that their lots name. */
  static List<String> write(String url, BackupFile out) throws IOException {
    ObjectStore store = Stores.openPlain(url);
    List<String> names = PhotographNames.in(store);
    for (String name : names) {
      var copy = BackupPart.Photograph.newBuilder().setName(name).setJpeg(store.get(name));
      out.write(BackupPart.newBuilder().setPhotograph(copy).build());
    }
    return names;
  }

  /** The sales whose lots name a photograph that is not among a new backup's files. */
  static List<String> salesThatLackSome(BackupReader backup, List<String> files)
      throws IOException {
    var check = new PhotographCheck();
    try (var scratch = new ScratchDatabase();
        InputStream in = backup.open()) {
      Workspace workspace = scratch.workspaces().open();
      var shards = new Restore("", "", workspace.keyspaces());
      // The shards come between the header and all else.
      var _ = BackupPart.parseDelimitedFrom(in);
      for (BackupPart part = BackupPart.parseDelimitedFrom(in);
          part.hasPairs();
          part = BackupPart.parseDelimitedFrom(in)) {
        shards.load(part.getPairs());
        workspace.breathe();
        if (part.getPairs().getLast()) {
          workspace.await(workspace.keyspaces()::makeDurable);
          shards.readImagesAndDiscard(part.getPairs().getShard(), check::add);
        }
      }
    }
    return check.salesThatLackSome(Set.copyOf(files));
  }

  /** Adds those that the store lacks. The backup must have been read once, which proves it. */
  static void restore(BackupReader backup, String url, PrintWriter out) throws IOException {
    ObjectStore store = Stores.openPlain(url);
    store.prepare();
    var added = new AtomicInteger();
    int all =
        backup
            .read(
                part -> {
                  if (part.hasPhotograph() && add(store, part.getPhotograph())) {
                    added.incrementAndGet();
                  }
                })
            .photographs();
    out.printf("Files of photographs: %d, of which %s lacked %d.%n", all, url, added.get());
  }

  private static boolean add(ObjectStore store, BackupPart.Photograph copy) throws IOException {
    if (!PhotographNames.isOne(copy.getName())) {
      throw new CommandFailure("the backup has a photograph with an impossible name");
    }
    return !store.has(copy.getName()) && store.create(copy.getName(), copy.getJpeg());
  }
}
