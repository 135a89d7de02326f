package gavel.auction;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.store.Import;
import gavel.protocol.auction.store.ImportRow;

/**
 * Keeps a file of bidders from undoing what staff have decided since the last one. A cell counts
 * only if it differs from what files last said, and a file lifts no decline but a file's own.
 */
final class BidderFiles {
  private final Books books;

  BidderFiles(Books books) {
    this.books = books;
  }

  /** What the import's next row changes in the bidder with this id. */
  BidderSpec merge(
      Sale sale, String id, BidderSpec given, ImportRow.Builder row, Problems problems) {
    Import.Builder open = sale.state.getImportBuilder();
    BidderSpec written = given.toBuilder().setBidder(id).build();
    BidderSpec last = last(sale, id);
    if (mayBeOldLimit(sale, written, last)) {
      problems.conflict(
          Code.BIDDER_EXISTS,
          "limit",
          "differs from one that an earlier version saved, which may be the newer;"
              + " correct the cell, or give the bidder this limit by hand");
    }
    BidderSpec listed = update(last, written);
    if (!listed.equals(last)) {
      row.setListed(listed);
      open.setRelists(true);
    }
    BidderSpec news = news(sale, written, last);
    if (books.shard.hasThirdRules()) {
      String known = books.bidder(sale, id).state.getConsignor();
      Respellings.consignor(news.getConsignor(), known, problems);
    }
    if (isDeclined(sale, id) && liftsDecline(written) && !liftsDecline(news)) {
      Imported.Builder counts = open.getCountsBuilder();
      counts.setStillDeclined(counts.getStillDeclined() + 1);
    }
    return news;
  }

  /** The part of a file's row that is not an echo of earlier files. */
  BidderSpec news(Sale sale, BidderSpec row) {
    return news(sale, row, last(sale, row.getBidder()));
  }

  void remember(Sale sale, BidderSpec listed) {
    books.records.put(Keys.listed(sale.id, listed.getBidder()), listed);
  }

  private BidderSpec news(Sale sale, BidderSpec row, BidderSpec last) {
    BidderSpec.Builder news = row.toBuilder();
    last.getAllFields()
        .forEach(
            (field, value) -> {
              if (value.equals(row.getField(field))) {
                news.clearField(field);
              }
            });
    if (isDeclined(sale, row.getBidder()) && !isFilesDecline(sale, last)) {
      news.clearStatus();
    }
    news.setDeclinedByFile(
        books.shard.hasThirdRules() && news.getStatus() == RegistrationStatus.DECLINED);
    return news.setBidder(row.getBidder()).build();
  }

  /** Before format 2 nothing kept what files said, so an echo cannot be told from a change. */
  private boolean mayBeOldLimit(Sale sale, BidderSpec row, BidderSpec last) {
    var present = books.bidder(sale, row.getBidder()).state;
    return books.shard.hasThirdRules()
        && present.getEdited() == 0
        && present.hasLimit()
        && !last.hasLimit()
        && !last.getClearLimit()
        && (row.hasLimit() ? row.getLimit() != present.getLimit() : row.getClearLimit());
  }

  private boolean isFilesDecline(Sale sale, BidderSpec last) {
    return books.shard.hasThirdRules()
        ? books.bidder(sale, last.getBidder()).state.getDeclinedByFile()
        : last.getStatus() == RegistrationStatus.DECLINED;
  }

  private BidderSpec last(Sale sale, String id) {
    BidderSpec last = books.records.find(Keys.listed(sale.id, id), BidderSpec.parser());
    return last != null ? last : BidderSpec.newBuilder().setBidder(id).build();
  }

  /** An empty cell or a missing column leaves the last word on that field. */
  private static BidderSpec update(BidderSpec last, BidderSpec row) {
    BidderSpec.Builder listed = last.toBuilder();
    if (row.hasLimit() || row.getClearLimit()) {
      listed.clearLimit().clearClearLimit();
    }
    return listed.mergeFrom(row).build();
  }

  private boolean isDeclined(Sale sale, String id) {
    return books.bidder(sale, id).state.getStatus() == RegistrationStatus.DECLINED;
  }

  private static boolean liftsDecline(BidderSpec spec) {
    return spec.getStatus() == RegistrationStatus.APPROVED
        || spec.getStatus() == RegistrationStatus.PENDING;
  }
}
