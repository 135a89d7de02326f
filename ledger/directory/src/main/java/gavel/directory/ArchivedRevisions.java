package gavel.directory;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Tells the directory's owner which of its facts a restore from the archive would have. */
final class ArchivedRevisions {
  private final Host host;

  /** A retry logs another entry, and must not wait for that one too. */
  private final NavigableMap<Long, BooleanSupplier> awaited = new TreeMap<>();

  private long through;

  ArchivedRevisions(Host host) {
    this.host = host;
  }

  boolean has(long revision) {
    if (revision > through
        && awaited.computeIfAbsent(revision, _ -> host.directoryArchived()).getAsBoolean()) {
      through = revision;
      awaited.headMap(revision, true).clear();
    }
    return revision <= through;
  }
}
