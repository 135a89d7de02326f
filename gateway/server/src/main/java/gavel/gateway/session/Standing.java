package gavel.gateway.session;

import gavel.protocol.auction.LotView;

/** All that makes one {@code standing} message differ from the one before. */
record Standing(boolean leads, String reason, long turn, int adjustments) {
  static final Standing NONE = new Standing(false, "", 0, 0);

  /** Whether it is what a joined client assumes. */
  boolean isDefault() {
    return !leads && reason.isEmpty() && adjustments == 0;
  }

  /** Whether it is that of a bidder who has no part in this state. */
  boolean isOnlookers(LotView view) {
    return !leads
        && reason.isEmpty()
        && turn == view.getTurn()
        && adjustments == view.getAdjustments();
  }
}
