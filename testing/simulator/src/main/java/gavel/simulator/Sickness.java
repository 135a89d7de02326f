package gavel.simulator;

/**
 * Ways in which a gateway goes on failing without being gone. {@link SickGateway} acts them out.
 */
enum Sickness {
  /** Frozen for 0.3 s of each second. */
  FREEZES_300_MS,
  /** Frozen for 1.2 s in 1.5, which is just too short for an owner to give it up. */
  FREEZES_1200_MS,
  /** Frozen for 1.7 s in 1.9. */
  FREEZES_1700_MS,
  /** Frozen for 2 s in 3. */
  FREEZES_2000_MS,
  /** Frozen throughout. */
  FROZEN,
  /** Shares its core, and waits up to 0.1 s for each turn. */
  BUSY,
  /** Comes last on its core, and waits up to 2 s for each turn. */
  STARVED,
  /** Killed after each second of work, and back 3 s later. */
  CRASH_LOOP,
  /** Links to the ledgers and dies before it listens, once a second. */
  CANNOT_START,
  /** Turns every bid away. */
  REFUSES,
  /** What it sends takes 0.5 s. */
  LAGS_500_MS,
  /** What it sends takes 3 s. */
  LAGS_3000_MS,
  /** Its links lose this share of packets each way, and TCP sends them again. */
  LOSES_5_PERCENT,
  LOSES_20_PERCENT,
  LOSES_40_PERCENT,
  /** Cut off from every ledger node for 2 s in 3. */
  LINK_FLAPS,
  /** Nothing that it sends arrives. */
  CUT_OUTBOUND,
  /** Nothing that is sent to it arrives. */
  CUT_INBOUND,
  /** Cut off from under half of the ledger nodes. */
  CUT_FROM_MINORITY,
  /** Cut off from all of the ledger nodes but one. */
  CUT_FROM_MAJORITY;

  /** Whether it can keep a bid from the owner for over 1.3 s, while the gateway has a way there. */
  boolean isGrave() {
    return switch (this) {
      case REFUSES, LAGS_3000_MS, LOSES_20_PERCENT, LOSES_40_PERCENT -> true;
      default -> false;
    };
  }
}
