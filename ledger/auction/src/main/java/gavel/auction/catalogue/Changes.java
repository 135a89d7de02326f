package gavel.auction.catalogue;

import gavel.auction.state.ImportRows;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Change;
import gavel.protocol.auction.Change.Value;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.ImportRowOrBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Names what an import's rows would change in the sale as it stands. */
final class Changes {
  private static final Value NONE = Value.getDefaultInstance();
  private static final int EXCERPT_CHARS = 80;

  private final WorkingSet workingSet;
  private final Sale sale;
  private final boolean wanted;
  private final List<Change> noted = new ArrayList<>();
  private final Change.Builder subject = Change.newBuilder();

  Changes(WorkingSet workingSet, Sale sale, boolean wanted) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.wanted = wanted;
  }

  void note(ImportRowOrBuilder row) {
    if (wanted && row.getEffect() == ImportRow.Effect.UPDATE) {
      subject.setIndex(row.getIndex());
      if (row.hasLot()) {
        note(row.getLot(), row);
      } else {
        note(row.getBidder());
      }
    }
  }

  /** Call for a file's row that gives no time of its own. */
  void noteNewEnd(ImportRowOrBuilder row) {
    if (wanted
        && row.getEffect() == ImportRow.Effect.CREATE
        && sale.isTimed()
        && workingSet.shard.features().refusesDoubtfulRows()) {
      var change = Change.newBuilder().setOfNewLot(true).setIndex(row.getIndex());
      noted.add(change.setTo(time(row.getLot().getEndsAt())).build());
    }
  }

  List<Change> noted() {
    return noted;
  }

  /** Revises a copy of the lot, since its live state may differ from what staff last gave. */
  private void note(LotSpec spec, ImportRowOrBuilder row) {
    subject.setId(spec.getLot());
    LotSpec before = workingSet.records.get(Keys.spec(sale.id, spec.getLot()), LotSpec.parser());
    var from = workingSet.lot(sale, spec.getLot()).state.build();
    var to = new Lot(from.toBuilder());
    to.revise(sale, ImportRows.basis(before, row), spec);
    if (workingSet.shard.features().bindsBids()) {
      add("title", text(before.getTitle()), text(spec.getTitle()));
    }
    add("quantity", text("" + new Lot(from.toBuilder()).pieces()), text("" + to.pieces()));
    add("opening", amount(from.getOpening()), amount(to.state.getOpening()));
    add("reserve", amount(from.getReserve()), amount(to.state.getReserve()));
    add("low_estimate", amount(before.getLowEstimate()), amount(spec.getLowEstimate()));
    add("high_estimate", amount(before.getHighEstimate()), amount(spec.getHighEstimate()));
    add("tax_code", text(from.getTaxCode()), text(to.state.getTaxCode()));
    add(
        "charges",
        text(String.join(" ", before.getChargesList())),
        text(String.join(" ", spec.getChargesList())));
    add("consignor", text(before.getConsignor()), text(spec.getConsignor()));
    add("closing_group", text(before.getClosingGroup()), text(spec.getClosingGroup()));
    add("ends_at", time(from.getEndsAt()), time(to.state.getEndsAt()));
    addText("description", before.getDescription(), spec.getDescription());
    addText("notice", before.getNotice(), spec.getNotice());
    addText(
        "attributes",
        String.join("; ", before.getAttributesList()),
        String.join("; ", spec.getAttributesList()));
    addText(
        "metadata",
        String.join("; ", before.getMetadataList()),
        String.join("; ", spec.getMetadataList()));
    addText("condition", before.getCondition(), spec.getCondition());
    addText(
        "images", String.join(" ", before.getImagesList()), String.join(" ", spec.getImagesList()));
  }

  private void note(BidderSpec spec) {
    subject.setId(spec.getBidder());
    var from = workingSet.bidder(sale, spec.getBidder()).state;
    if (spec.getStatus() != RegistrationStatus.UNREGISTERED) {
      add("status", word(from.getStatus()), word(spec.getStatus()));
    }
    if (spec.hasLimit() || spec.getClearLimit()) {
      add(
          "limit",
          from.hasLimit() ? Value.newBuilder().setAmount(from.getLimit()).build() : NONE,
          spec.hasLimit() ? Value.newBuilder().setAmount(spec.getLimit()).build() : NONE);
    }
    if (spec.getPaddle() != 0) {
      add("paddle", text("" + from.getPaddle()), text("" + spec.getPaddle()));
    }
    if (!spec.getName().isEmpty() || spec.getClearName()) {
      addText("name", from.getName(), spec.getName());
    }
    if (!spec.getEmail().isEmpty() || spec.getClearEmail()) {
      addText("email", from.getEmail(), spec.getEmail());
    }
    if (spec.hasBuyerClass()) {
      add("buyer_class", text(from.getBuyerClass()), text(spec.getBuyerClass()));
    }
    if (spec.hasConsignor()) {
      addText("consignor", from.getConsignor(), spec.getConsignor().strip());
    }
  }

  /** A long text is shown from just before its first difference. */
  private void addText(String field, String from, String to) {
    if (from.equals(to) || !workingSet.shard.features().weighsCells()) {
      return;
    }
    int same = Arrays.mismatch(from.codePoints().toArray(), to.codePoints().toArray());
    int cut = same < EXCERPT_CHARS / 2 ? 0 : from.offsetByCodePoints(0, same - EXCERPT_CHARS / 4);
    String mark = cut == 0 ? "" : "...";
    add(field, text(mark + excerpt(from.substring(cut))), text(mark + excerpt(to.substring(cut))));
  }

  static String excerpt(String text) {
    return SizeLimits.fits(text, EXCERPT_CHARS)
        ? text
        : text.substring(0, text.offsetByCodePoints(0, EXCERPT_CHARS)) + "...";
  }

  private void add(String field, Value from, Value to) {
    if (!from.equals(to)) {
      noted.add(subject.setField(field).setFrom(from).setTo(to).build());
    }
  }

  private static Value amount(long amount) {
    return amount == 0 ? NONE : Value.newBuilder().setAmount(amount).build();
  }

  private static Value time(long time) {
    return Value.newBuilder().setTime(time).build();
  }

  private static Value text(String text) {
    return text.isEmpty() ? NONE : Value.newBuilder().setText(text).build();
  }

  private static Value word(RegistrationStatus status) {
    return text(status.name().toLowerCase(Locale.ROOT));
  }
}
