package gavel.ledger.leases;

/**
 * When a lane, or any lane of a gateway, last showed each symptom.
 *
 * @param movedAnEndAt when a bid that could not be dated last earned a gap
 * @param through the heartbeat up to which this is the whole story
 */
record Signs(long laggedAt, long turnedAwayAt, long movedAnEndAt, long through) {
  Signs pool(Signs other) {
    return new Signs(
        Math.max(laggedAt, other.laggedAt),
        Math.max(turnedAwayAt, other.turnedAwayAt),
        Math.max(movedAnEndAt, other.movedAnEndAt),
        Math.min(through, other.through));
  }
}
