package gavel.auction.bidders;

import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Keys;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SaleViews;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Conditions;
import gavel.protocol.auction.Difference;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.PutConditions;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import org.jspecify.annotations.Nullable;

/** The conditions of sale: each version's text, and who has accepted which. */
public final class SaleConditions {
  public static final int MAX_CHARS = 100_000;

  private final WorkingSet workingSet;

  public SaleConditions(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** Refuses a bidder's own new bid. A maximum that they left earlier goes on acting. */
  public static Refusal.@Nullable Builder checkAccepted(Sale sale, Bidder bidder) {
    int version = sale.record().getConditionsVersion();
    return version <= bidder.state.getAcceptedConditions()
        ? null
        : Code.CONDITIONS_NOT_ACCEPTED.refusal(
            "first accept version " + version + " of the conditions of sale");
  }

  public Result put(Sale sale, Command command) {
    PutConditions put = command.getPutConditions();
    String text = put.getText().isBlank() ? "" : put.getText();
    if (!SizeLimits.fits(text, MAX_CHARS)) {
      return Code.INVALID.result("text is over " + MAX_CHARS + " characters");
    }
    int present = sale.record().getConditionsVersion();
    if (put.hasReplaces() && put.getReplaces() != present) {
      return Code.EDITED_MEANWHILE.result(
          "the conditions of sale have been changed since; nothing was saved");
    }
    Conditions inForce = find(sale, present);
    if (!text.equals(inForce == null ? "" : inForce.getText())) {
      replace(sale, text, command);
    }
    return Result.newBuilder().setSale(SaleViews.of(workingSet.shard, sale)).build();
  }

  private void replace(Sale sale, String text, Command command) {
    sale.replaceConditions(!text.isEmpty());
    workingSet.records.put(Keys.sale(sale.id), sale.record());
    int version = sale.record().getConditionsVersion();
    if (version != 0) {
      long now = workingSet.shard.now();
      var kept = Conditions.newBuilder().setVersion(version).setText(text).setAt(now).build();
      workingSet.records.put(Keys.conditions(sale.id, version), kept);
      workingSet.storedBytes.add(sale.record().getHouse(), sale.id, kept.getSerializedSize());
    }
    workingSet.history.add(
        sale,
        History.byStaff(Event.Type.SALE_CHANGED, command)
            .setDifference(Difference.newBuilder().addOnlyNamed("conditions"))
            .setConditionsVersion(version));
  }

  /** A version of 0 asks for those in force. */
  public Result read(Sale sale, int version) {
    Conditions found = find(sale, version == 0 ? sale.record().getConditionsVersion() : version);
    return found == null
        ? Code.NO_CONDITIONS.result("the sale has no such conditions")
        : Result.newBuilder().setConditions(found).build();
  }

  /** Only the version in force can be accepted. A version of 0 accepts nothing. */
  static void checkVersion(Sale sale, int version, Problems problems) {
    if (version != 0 && version != sale.record().getConditionsVersion()) {
      problems.conflict(
          Code.CONDITIONS_CHANGED,
          "accepts_conditions",
          "is not the version in force; read the conditions again");
    }
  }

  /** For a version that has passed {@link #checkVersion}. The caller saves the bidder. */
  void accept(Sale sale, Bidder bidder, int version) {
    if (version > bidder.state.getAcceptedConditions()) {
      bidder.state.setAcceptedConditions(version);
      var event = Event.newBuilder().setType(Event.Type.CONDITIONS_ACCEPTED);
      workingSet.history.add(sale, event.setBidder(bidder.id).setConditionsVersion(version));
    }
  }

  private @Nullable Conditions find(Sale sale, int version) {
    return workingSet.records.find(Keys.conditions(sale.id, version), Conditions.parser());
  }
}
