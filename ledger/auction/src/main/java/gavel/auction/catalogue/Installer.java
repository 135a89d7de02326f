package gavel.auction.catalogue;

import gavel.auction.bidders.Registry;
import gavel.auction.state.Installation;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Work;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.store.Import;
import gavel.protocol.auction.store.ImportPart;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.ImportRow.Effect;

/**
 * Moves a committed import's rows into place, or throws away those of one that failed. It runs as
 * the sale's timer, a part in each entry, so whichever node owns the shard finishes the job.
 *
 * <p>Nobody can tell which rows have moved. A lot is read with its row folded in, a bid or a close
 * first moves the rows that it needs, and all else about the sale waits.
 */
public final class Installer implements Installation {
  private static final int PADDLES_A_STEP = 1_000;

  private final WorkingSet workingSet;
  private final Records records;
  private final CatalogueEdits catalogue;
  private final Registry registry;
  private final BidderFiles bidderFiles;

  public Installer(WorkingSet workingSet, CatalogueEdits catalogue, Registry registry) {
    this.workingSet = workingSet;
    this.records = workingSet.records;
    this.catalogue = catalogue;
    this.registry = registry;
    bidderFiles = new BidderFiles(workingSet);
  }

  @Override
  public boolean advance(Sale sale) {
    if (sale.importDue(workingSet.shard) > workingSet.shard.previousHeard(sale)) {
      return false;
    }
    Import.Builder open = sale.state.getImportBuilder();
    if (sale.isStaging()) {
      open.setPhase(Import.Phase.DISCARDING).clearFaults();
    }
    // Or the next bidder to be given a number would step over all of the list's at once.
    if (sale.isInstalling() && !open.getOfLots() && !registry.skipTaken(sale, PADDLES_A_STEP)) {
      return true;
    }
    if (open.getPartsDone() < open.getParts()) {
      Keys key = Keys.importPart(sale.id, open.getPartsDone() + 1);
      ImportPart part = records.get(key, ImportPart.parser());
      Command origin = origin(sale);
      long bytes = 0;
      for (String id : part.getIdsList()) {
        if (isEnough(bytes)) {
          return true;
        }
        bytes += clear(sale, id, origin);
      }
      records.delete(key);
      open.setPartsDone(open.getPartsDone() + 1)
          .setSavedRows(open.getSavedRows() + part.getIdsCount());
    }
    if (open.getPartsDone() == open.getParts()) {
      sale.state.clearImport();
    }
    return true;
  }

  /** Installs the row of a bid's lot or bidder ahead of its turn. */
  public void prepareForBid(Sale sale, String lot, String bidder) {
    if (sale.isInstalling()) {
      clear(sale, sale.state.getImport().getOfLots() ? lot : bidder, origin(sale));
    }
  }

  /** Likewise for a clerk's bid, whose paddle the import may give or take away. */
  public void prepareForClient(Sale sale, ClientBid bid) {
    prepareForBid(sale, bid.getLot(), bid.getBidder());
    if (bid.getPaddle() != 0) {
      prepareForBid(sale, bid.getLot(), registry.holder(sale, bid.getPaddle()));
      prepareForBid(sale, bid.getLot(), registry.namedFor(sale, bid.getPaddle()));
    }
  }

  /**
   * A committed list may have declined the bidder whose maximum is about to answer, or linked lots.
   */
  public void prepareOthers(Sale sale, String id) {
    Lot lot = workingSet.findLot(sale, id);
    if (lot != null) {
      prepareForBid(sale, id, lot.state.getLeader());
      prepareGroup(sale, lot);
    }
  }

  /** Likewise the rows of the lots that a bid on this one may extend. */
  private void prepareGroup(Sale sale, Lot lot) {
    if (sale.isInstalling() && sale.state.getImport().getOfLots()) {
      Command origin = origin(sale);
      workingSet
          .groups
          .places(sale, lot.state.getClosingGroup())
          .forEach(id -> clear(sale, id, origin));
    }
  }

  @Override
  public boolean isEnough(long bytes) {
    return bytes >= Work.STEP_BYTES && workingSet.shard.features().boundsWork();
  }

  @Override
  public int prepareForClose(Sale sale, String lot) {
    boolean ofLots = sale.state.getImport().getOfLots();
    return clear(sale, ofLots ? lot : workingSet.lot(sale, lot).state.getLeader(), origin(sale));
  }

  @Override
  public void finish(Sale sale) {
    while (sale.isInstalling()) {
      advance(sale);
    }
  }

  /** What the history names as the cause of each row's change. */
  private static Command origin(Sale sale) {
    Import open = sale.state.getImport();
    return Command.newBuilder().setActor(open.getActor()).setKey(open.getKey()).build();
  }

  /** Returns the row's size, or 0 if it has gone already. */
  private int clear(Sale sale, String id, Command origin) {
    ImportRow row = workingSet.findRow(sale, id);
    if (row == null) {
      return 0;
    }
    if (sale.isInstalling() && row.getEffect() != Effect.NONE) {
      if (row.hasLot()) {
        catalogue.install(sale, row, origin);
      } else {
        registry.save(sale, bidderFiles.toSave(sale, row), origin);
      }
    }
    if (sale.isInstalling() && row.hasBidder()) {
      bidderFiles.remember(sale, id, row);
    } else if (sale.isInstalling() && row.hasCells()) {
      records.put(Keys.lotCells(sale.id, id), row.getCells());
    }
    if (sale.isInstalling()) {
      new ReserveCells(workingSet).remember(sale, id, row);
    } else {
      workingSet.groups.discard(sale, row.getLot());
    }
    records.delete(Keys.importRow(sale.id, id));
    if (row.getBidder().getPaddle() != 0) {
      records.delete(Keys.importPaddle(sale.id, row.getBidder().getPaddle()));
    }
    return row.getSerializedSize();
  }
}
