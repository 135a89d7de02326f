package gavel.directory;

import gavel.ports.Store;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.SalePlacement;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes the original records into a later epoch with one write. Their revisions stay as they are
 * stored, and get the new epoch as they leave the state machine. See journal/large-clusters.md.
 */
final class Renewal {
  private static final byte[] RENEWED_AT = {1, 2};

  private final Store store;
  private final DirectoryRecords records;

  /** The revision that was shown just after the last renewal, or 0. */
  private long renewedAt;

  Renewal(Store store, DirectoryRecords records) {
    this.store = store;
    this.records = records;
    byte[] saved = store.get(RENEWED_AT);
    renewedAt = saved == null ? 0 : ByteBuffer.wrap(saved).getLong();
  }

  void enter(long epoch) {
    if (epoch > epoch()) {
      renewedAt = Epoch.lift(records.revision(), epoch);
      store.put(RENEWED_AT, ByteBuffer.allocate(8).putLong(renewedAt).array());
    }
  }

  /** One page of the facts after a revision, as copies are shown them. */
  Facts since(long shown) {
    Facts stored = records.since(Math.max(0, stored(shown)));
    if (shift() == 0) {
      return stored;
    }
    Facts.Builder page = renumbered(stored, revision -> revision + shift());
    for (int i = 0; i < page.getFactsCount() && page.getFacts(i).getRevision() <= renewedAt; i++) {
      page.setFacts(i, SaleLists.unfinished(page.getFacts(i)));
    }
    return page.build();
  }

  /** A stored sale, less any word from before the renewal that it has finished. */
  @Nullable SalePlacement sale(String id) {
    Fact fact = records.saleFact(id);
    if (fact == null) {
      return null;
    }
    return (fact.getRevision() + shift() <= renewedAt ? SaleLists.unfinished(fact) : fact)
        .getSale();
  }

  /** A copy's revision as the original has it. */
  long stored(long shown) {
    return shown - shift();
  }

  /** Takes facts back from a copy. Those of a later epoch replace all that is stored. */
  void recall(Facts shown) {
    long from = Epoch.of(shown.getThrough());
    if (shift() == 0 || from > epoch()) {
      records.merge(shown);
    } else if (from == epoch()) {
      records.merge(renumbered(shown, this::stored).build());
    }
  }

  private long epoch() {
    return Epoch.of(Math.max(renewedAt, records.revision()));
  }

  private long shift() {
    return Epoch.start(epoch() - Epoch.of(records.revision()));
  }

  private static Facts.Builder renumbered(Facts facts, LongUnaryOperator revision) {
    Facts.Builder page = facts.toBuilder().setThrough(revision.applyAsLong(facts.getThrough()));
    for (Fact.Builder fact : page.getFactsBuilderList()) {
      fact.setRevision(revision.applyAsLong(fact.getRevision()));
      if (fact.getSale().getPosition() != 0) {
        fact.getSaleBuilder().setPosition(revision.applyAsLong(fact.getSale().getPosition()));
      }
    }
    return page;
  }
}
