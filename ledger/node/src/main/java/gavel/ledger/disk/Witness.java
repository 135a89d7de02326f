package gavel.ledger.disk;

/**
 * The mark of the last batch that this node synced, kept outside the data folder in memory that
 * outlives the process but not a reboot. A disk that lacks that batch is old.
 */
public interface Witness {
  /** No batch has this mark. */
  long NONE = 0;

  long read();

  void write(long batchId);

  /** The wall time at which this node last ran, or {@link #NONE}. */
  long ranAt();

  void setRanAt(long wallMillis);
}
