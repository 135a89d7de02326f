package gavel.ledger.disk;

/** The data folder cannot be believed. It counts as lost, and the node starts again empty. */
public final class DamagedDiskException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DamagedDiskException(String cause) {
    super(cause);
  }

  public DamagedDiskException(String cause, Throwable source) {
    super(cause, source);
  }
}
