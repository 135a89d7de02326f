package gavel.ledger.clocks;

import gavel.ports.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from deleting anything for its age after the agreed time has jumped far ahead. It
 * cannot tell that from having been off, so it waits in both cases. See journal/clock-jumps.md.
 */
public final class ClockJumps {
  private static final Logger LOG = LoggerFactory.getLogger(ClockJumps.class);

  /** In the local keyspace, beside the keys of the folder's id. */
  private static final byte[] SAVED = {0, 4};

  private static final long LEAST_JUMP_MILLIS = Duration.ofDays(2).toMillis();
  private static final long LONGEST_WAIT_MILLIS = Duration.ofDays(30).toMillis();
  private static final long SAVE_MILLIS = Duration.ofHours(1).toMillis();

  private final Store local;

  /** The latest time that this node has seen, or 0. */
  private long seen;

  private long savedAt;
  private long jumpedTo;
  private long waitsUntil;

  public ClockJumps(Store local) {
    this.local = local;
    byte[] saved = local.get(SAVED);
    if (saved != null) {
      var row = ByteBuffer.wrap(saved);
      seen = row.getLong();
      jumpedTo = row.getLong();
      waitsUntil = row.getLong();
      savedAt = seen;
    }
  }

  /** Call often, with a shard's time. */
  public void see(long now) {
    if (seen == 0) {
      savedAt = now;
    } else if (now - seen > LEAST_JUMP_MILLIS) {
      jumpedTo = now;
      waitsUntil = Math.max(waitsUntil, now + Math.min(now - seen, LONGEST_WAIT_MILLIS));
      LOG.atWarn()
          .addKeyValue("from", Instant.ofEpochMilli(seen))
          .addKeyValue("to", Instant.ofEpochMilli(now))
          .addKeyValue("until", Instant.ofEpochMilli(waitsUntil))
          .log("the time has jumped, so this node deletes nothing for its age for a while");
    }
    seen = Math.max(seen, now);
    if (seen - savedAt >= SAVE_MILLIS) {
      savedAt = seen;
      var row = ByteBuffer.allocate(3 * Long.BYTES);
      local.put(SAVED, row.putLong(seen).putLong(jumpedTo).putLong(waitsUntil).array());
    }
  }

  /** Whether ages may be judged by this time of a shard's. */
  public boolean allowsDeleting(long now) {
    see(now);
    return now >= waitsUntil || now < jumpedTo - LEAST_JUMP_MILLIS;
  }
}
