package gavel.ledger.disk;

/** One cursor's pairs, and then another's. */
public final class JoinedCursor implements Database.Cursor {
  private final Database.Cursor first;
  private final Database.Cursor second;
  private boolean inSecond;

  public JoinedCursor(Database.Cursor first, Database.Cursor second) {
    this.first = first;
    this.second = second;
  }

  @Override
  public boolean next() {
    inSecond = inSecond || !first.next();
    return !inSecond || second.next();
  }

  @Override
  public byte[] key() {
    return (inSecond ? second : first).key();
  }

  @Override
  public byte[] value() {
    return (inSecond ? second : first).value();
  }

  @Override
  public void close() {
    first.close();
    second.close();
  }
}
