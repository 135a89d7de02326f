package gavel.routing;

/**
 * When a bid reached its lane, on the lane's clock.
 *
 * @param from the earliest that it can have come, which is before {@code at} only if its socket
 *     went unread
 * @param by the latest, likewise
 * @param at when the lane read it
 */
record Reading(long from, long by, long at) {
  static final Reading NONE = new Reading(0, 0, 0);
}
