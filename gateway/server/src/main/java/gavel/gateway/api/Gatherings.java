package gavel.gateway.api;

/** The heap for answers that are put together from many reads. All lanes share it. */
final class Gatherings {
  private final long room;
  private long taken;
  private long takenByBidders;

  Gatherings(long room) {
    this.room = room;
  }

  /** Returns false if there is no room. Bidders together get only a quarter of it. */
  synchronized boolean take(long bytes, boolean isStaff) {
    boolean fits = taken + bytes <= room && (isStaff || takenByBidders + bytes <= room / 4);
    if (fits) {
      count(bytes, isStaff);
    }
    return fits;
  }

  synchronized void giveBack(long bytes, boolean isStaff) {
    count(-bytes, isStaff);
  }

  private void count(long bytes, boolean isStaff) {
    taken += bytes;
    takenByBidders += isStaff ? 0 : bytes;
  }
}
