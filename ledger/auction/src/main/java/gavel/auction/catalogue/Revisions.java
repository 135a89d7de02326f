package gavel.auction.catalogue;

import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Description;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Epoch;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.Edits;
import gavel.protocol.auction.store.LotRecordOrBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers staff's writes to a sale, and refuses one that was based on a view from before another
 * write to the same thing. A write that changes nothing counts too, since its sender has been told
 * that the thing is as they want it.
 */
public final class Revisions {
  static final String SAVED_MEANWHILE = "was saved by another request meanwhile";

  private final WorkingSet workingSet;

  public Revisions(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** The sale's revision, or 0 if its shard keeps none yet. */
  public long of(Sale sale) {
    return workingSet.shard.features().keepsRevisions()
        ? revision(sale.state.getEdits().getLast())
        : 0;
  }

  /**
   * What the import under way is based on. It outlasts a recovery, along with the writes before it.
   */
  long basisOfImport(Sale sale) {
    long basis = sale.state.getImportOrBuilder().getBasedOn();
    return basis == 0 ? 0 : workingSet.shard.version(basis % Epoch.start(1));
  }

  /** Whether this write came after a revision. Every write outranks those of an earlier epoch. */
  boolean isAfter(long edit, long revision) {
    return revision(edit) > revision;
  }

  /** Whether a request's amounts or times may now mean something else than when it was read. */
  boolean isMisread(Sale sale, long readAt) {
    return readAt != 0 && isAfter(sale.state.getEdits().getUnits(), readAt);
  }

  /** Refuses a command that may not run. The rows of a list in steps are {@link Staging}'s. */
  public @Nullable Result check(Sale sale, Command command, Description description) {
    if (command.hasImportStep() && sale.isStaging()) {
      return null;
    }
    if (isMisread(sale, command.getReadAt())) {
      return Code.SALE_CHANGED.result(
          "the sale's currency, kind or time zone changed meanwhile; nothing was saved");
    }
    String overtaken = command.hasBasedOn() ? overtaken(sale, command, description) : null;
    return overtaken == null
        ? null
        : Code.EDITED_MEANWHILE.result(overtaken + "; nothing was saved");
  }

  /** Numbers a command that has been carried out. */
  public void note(
      Sale sale, Command command, Description description, SaleTerms before, Result result) {
    boolean wrote =
        switch (description.revision()) {
          case NONE, READS_LOTS -> false;
          case WRITES_SALE, WRITES_LOTS -> !result.hasRefusal() && !result.hasProgress();
        };
    if (!wrote
        || result.getImported().getDryRun()
        || !workingSet.shard.features().keepsRevisions()) {
      return;
    }
    Edits.Builder edits = sale.state.getEditsBuilder();
    long edit = next(sale);
    if (command.hasPutSale()) {
      edits
          .setTerms(edit)
          .setUnits(units(before).equals(units(sale.terms())) ? edits.getUnits() : edit);
    } else if (command.hasPause() || command.hasResume()) {
      edits.setPause(edit);
    } else if (command.getImportStep().hasLots()) {
      edits.setLots(edit);
    } else if (command.hasImportStep()) {
      edits.setBidders(edit);
    } else if (command.hasReoffer() || command.hasRenumberLot()) {
      stamp(sale, workingSet.lot(sale, result.getLot().getView().getLot()), edit);
    }
    if (!command.hasDeleteLot() && !command.hasRenumberLot()) {
      lots(sale, command, description).forEach(id -> stamp(sale, workingSet.lot(sale, id), edit));
    } else if (workingSet.shard.features().remembersRemovedLots()) {
      workingSet.stampDeletedLot(sale, lots(sale, command, description).getFirst(), edit);
    }
    for (String id : bidders(command)) {
      Bidder bidder = workingSet.bidder(sale, id);
      bidder.state.setEdited(edit);
      sale.changed(bidder);
    }
  }

  /** Numbers a write to one lot, for a command that may leave others that it names alone. */
  public void noteWrite(Sale sale, Lot lot) {
    stamp(sale, lot, next(sale));
  }

  /** Numbers a leader's raise or a held bid, which may change no version. */
  public void noteRaise(Sale sale, Lot lot, boolean unseen) {
    if (workingSet.shard.features().guardsRaises()) {
      lot.state.setRaised(next(sale)).setRaisedUnseenAt(unseen ? lot.state.getRevision() : 0);
    }
  }

  /**
   * Refuses a command that would erase a raise, if its sender may not have seen that. One that
   * names neither a revision nor a version is an order to act whatever has been bid.
   */
  public Refusal.@Nullable Builder checkRaise(Lot lot, Command command, long version) {
    String raised =
        workingSet.shard.features().keepsStandings()
            ? "a maximum has been raised or left unseen"
            : "the leader has raised their maximum";
    if (command.hasBasedOn()) {
      return isAfter(lot.state.getRaised(), command.getBasedOn())
          ? Code.EDITED_MEANWHILE.refusal(raised + " meanwhile; nothing was saved")
          : null;
    }
    return version != 0 && workingSet.shard.version(lot.state.getRaisedUnseenAt()) >= version
        ? Code.EDITED_MEANWHILE.refusal(
            raised + ", which no version shows; look at the lot again, and send based_on")
        : null;
  }

  long next(Sale sale) {
    Edits.Builder edits = sale.state.getEditsBuilder();
    if (workingSet.shard.features().weighsCells()) {
      edits.setBeforeFifth(sale.lastEditBeforeFifth());
    }
    return edits.setLast(edits.getLast() + 1).getLast();
  }

  private static void stamp(Sale sale, Lot lot, long edit) {
    lot.state.setEdited(edit);
    sale.changed(lot);
  }

  /** Says what has happened since the command's basis that its sender should know, or null. */
  private @Nullable String overtaken(Sale sale, Command command, Description description) {
    long seen = command.getBasedOn();
    Edits edits = sale.state.getEdits();
    if (seen == 0) {
      return "there is already a sale with this id";
    }
    if (seen > of(sale) || isAfter(0, seen)) {
      return "based_on is no revision of the sale, or is from before a recovery";
    }
    if (command.hasPause() || command.hasResume()) {
      return command.hasPause() != sale.isPaused() && isAfter(edits.getPause(), seen)
          ? "the sale was paused or resumed by another request meanwhile"
          : null;
    }
    if ((command.hasEndSale() || command.hasDeleteSale()) && seen < of(sale)) {
      return "the sale was changed by another request meanwhile";
    }
    if (isAfter(command.hasPutSale() ? edits.getTerms() : edits.getUnits(), seen)) {
      return "the terms were saved by another request meanwhile";
    }
    List<String> lots = lots(sale, command, description);
    List<String> bidders = bidders(command);
    if ((command.getImportStep().hasLots() || !lots.isEmpty()) && isAfter(edits.getLots(), seen)) {
      return "a catalogue was imported meanwhile";
    }
    if ((command.getImportStep().hasBidders() || !bidders.isEmpty())
        && isAfter(edits.getBidders(), seen)) {
      return "a list of bidders was imported meanwhile";
    }
    for (String id : lots) {
      if (isLotEdited(sale, id, seen)) {
        return "lot " + SizeLimits.quote(id) + " " + SAVED_MEANWHILE;
      }
    }
    for (String id : bidders) {
      if (isBidderEdited(sale, id, seen)) {
        return "bidder " + SizeLimits.quote(id) + " " + SAVED_MEANWHILE;
      }
    }
    return null;
  }

  boolean isLotEdited(Sale sale, String id, long since) {
    if (!isEdited(sale, since)) {
      return false;
    }
    Lot lot = workingSet.findLot(sale, id);
    LotRecordOrBuilder record = lot == null ? workingSet.findDeletedLot(sale, id) : lot.state;
    return record != null
        && (lot != null || workingSet.shard.features().remembersRemovedLots())
        && isAfter(record.getEdited(), since);
  }

  boolean isBidderEdited(Sale sale, String id, long since) {
    return isEdited(sale, since)
        && SizeLimits.isId(id)
        && isAfter(workingSet.bidder(sale, id).state.getEdited(), since);
  }

  private boolean isEdited(Sale sale, long since) {
    return since != 0 && of(sale) > since;
  }

  private long revision(long edit) {
    return workingSet.shard.version(edit + 1);
  }

  private List<String> lots(Sale sale, Command command, Description description) {
    if (command.hasClientBids()) {
      return new Respellings(workingSet)
          .asStored(sale, command.getClientBids()).stream().map(ClientBid::getLot).toList();
    }
    return switch (description.revision()) {
      case NONE, WRITES_SALE -> List.of();
      case READS_LOTS, WRITES_LOTS -> description.lots();
    };
  }

  private static List<String> bidders(Command command) {
    return command.hasPutBidder()
        ? List.of(command.getPutBidder().getBidder())
        : command.getPutBidders().getBiddersList().stream().map(BidderSpec::getBidder).toList();
  }

  private static List<Object> units(SaleTerms terms) {
    return List.of(terms.getCurrency(), terms.getKind(), terms.getTimeZone());
  }
}
