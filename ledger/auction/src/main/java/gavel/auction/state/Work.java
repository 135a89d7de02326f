package gavel.auction.state;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the bytes of records that one entry may change. A short command can touch long records,
 * and what an entry changes stays in memory until it ends, on every replica and at every replay.
 */
public final class Work {
  /** Work that can stop and go on in a later entry stops once it has done this much. */
  public static final int STEP_BYTES = 2 << 20;

  /** An owner ends an entry once its commands could, at worst, change this much. */
  public static final int ENTRY_BYTES = 32 << 20;

  /** An entry takes in no more sales once those that it has must fold this many gaps. */
  static final int ENTRY_GAPS = 2_000;

  /** A lot's record with the longest texts, but not its catalogue entry. */
  private static final int LARGEST_LOT = 10 << 10;

  /** About the size of a command that names one lot. */
  private static final int SHORT_COMMAND = 128;

  private final WorkingSet workingSet;
  private final Set<String> lots = new HashSet<>();
  private final Set<String> salesWithGaps = new HashSet<>();
  private long bytes;
  private long gaps;

  /** Begins an estimate for an entry that is being put together. */
  public Work(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  public boolean isFull() {
    return bytes >= ENTRY_BYTES || gaps >= ENTRY_GAPS;
  }

  /** A bid may extend its lot's group, and first install those lots' rows of an import. */
  public void addBid(String saleId, String lotId) {
    Sale sale = addSale(saleId);
    if (sale == null || sale.state.getRetired()) {
      return;
    }
    Lot lot = workingSet.findLot(sale, lotId);
    boolean grouped = lot != null && !lot.state.getClosingGroup().isEmpty();
    if ((grouped || sale.state.hasImport()) && lots.add(saleId + "/" + lotId)) {
      bytes += ofAGroup(sale);
    }
  }

  /** Any other command counts as a bid on a group, and a longer one as several. */
  public void addCommand(String saleId, int size) {
    bytes += ofAGroup(addSale(saleId)) * Math.ceilDiv(size, SHORT_COMMAND);
    workingSet.trim();
  }

  private @Nullable Sale addSale(String id) {
    Sale sale = workingSet.findSale(id);
    if (sale != null && sale.unsavedGaps > 0 && salesWithGaps.add(id)) {
      gaps += sale.unsavedGaps;
    }
    return sale;
  }

  private static long ofAGroup(@Nullable Sale sale) {
    long row = sale == null ? 0 : sale.state.getImportOrBuilder().getLargestRow();
    return SizeLimits.MAX_GROUP * (LARGEST_LOT + row);
  }
}
