package gavel.auction.state;

import gavel.protocol.auction.Imported;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.ImportRow.Effect;
import gavel.protocol.auction.store.ImportRowOrBuilder;

/** What a row of a list of lots or bidders does. */
public final class ImportRows {
  private ImportRows() {}

  /**
   * The entry that a row is compared with. Only a reserve that differs from that reaches the lot,
   * so one that must reach it regardless is taken out.
   */
  public static LotSpec basis(LotSpec before, ImportRowOrBuilder row) {
    return row.getRestoresReserve() ? before.toBuilder().clearReserve().build() : before;
  }

  public static void count(Effect effect, Imported.Builder counts) {
    switch (effect) {
      case CREATE -> counts.setCreated(counts.getCreated() + 1);
      case UPDATE -> counts.setUpdated(counts.getUpdated() + 1);
      case NONE, UNRECOGNIZED -> counts.setUnchanged(counts.getUnchanged() + 1);
    }
  }
}
