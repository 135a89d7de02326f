package gavel.gateway.auth;

import gavel.ports.SharedBytes;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap for bids whose tokens cannot be judged yet. Forgers can fill the room of the house whose
 * provider they name, but no other's. Any thread may use it.
 */
public final class KeyWaitRoom {
  private final Map<String, SharedBytes> bySenderIn = new HashMap<>();
  private final SharedBytes byHouse;
  private final long bytesOfAHouse;

  /** All houses together have a quarter more. */
  public KeyWaitRoom(long bytesOfAHouse) {
    this.bytesOfAHouse = bytesOfAHouse;
    byHouse = new SharedBytes(bytesOfAHouse / 4 * 5);
  }

  /** The house must not be one that a stranger can invent. */
  synchronized boolean take(String house, Object sender, long bytes) {
    if (!byHouse.take(house, bytes)) {
      return false;
    }
    boolean fits = bySender(house).take(sender, bytes);
    if (!fits) {
      byHouse.giveBack(house, bytes);
    }
    return fits;
  }

  synchronized void giveBack(String house, Object sender, long bytes) {
    byHouse.giveBack(house, bytes);
    bySender(house).giveBack(sender, bytes);
  }

  private SharedBytes bySender(String house) {
    return bySenderIn.computeIfAbsent(house, _ -> new SharedBytes(bytesOfAHouse));
  }
}
