package gavel.gateway.api;

/** The heap for answers that are put together from many reads. All lanes share it. */
final class Gatherings {
  private final long room;
  private long taken;

  Gatherings(long room) {
    this.room = room;
  }

  /** Returns false if there is no room. Bidders together get only a quarter of it. */
  synchronized boolean take(long bytes, boolean isStaff) {
    boolean fits = taken + bytes <= (isStaff ? room : room / 4);
    taken += fits ? bytes : 0;
    return fits;
  }

  synchronized void giveBack(long bytes) {
    taken -= bytes;
  }
}
