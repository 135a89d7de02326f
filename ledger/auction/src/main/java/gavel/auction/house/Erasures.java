package gavel.auction.house;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.BidderCells;
import gavel.auction.state.Bidder;
import gavel.auction.state.Keys;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.CommandRecord;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.house.Erasure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Removes a bidder's name and email from every sale of their house. Answers are not filed by whom
 * they name, so it reads those of each sale that knows the bidder, a bounded step at a time.
 */
final class Erasures {
  private final WorkingSet workingSet;
  private final Records records;

  /** The rows that the step in hand may still read. */
  private int budget;

  Erasures(WorkingSet workingSet) {
    this.workingSet = workingSet;
    records = workingSet.records;
  }

  boolean isPending(String house, String bidder) {
    return records.find(key(house, bidder), Erasure.parser()) != null;
  }

  void step(int rows) {
    budget = rows;
    while (budget > 0) {
      var first = records.first(Keys.erasures(), ByteString.copyFrom(Keys.erasures().bytes()));
      if (first == null) {
        workingSet.shard.state.clearErasing();
        return;
      }
      var erasure = Records.parse(first.getValue(), Erasure.parser()).toBuilder();
      Keys key = key(erasure.getHouse(), erasure.getBidder());
      if (advance(erasure)) {
        records.delete(key);
      } else {
        records.put(key, erasure.build());
      }
    }
  }

  /** Returns whether it has finished. */
  private boolean advance(Erasure.Builder erasure) {
    for (; budget > 0; budget--) {
      if (!erasure.getNextAnswer().isEmpty()) {
        Keys answers = Keys.commandKeys(erasure.getSale(), true);
        erasure.setNextAnswer(eraseAnswers(answers, erasure.getNextAnswer(), erasure.getBidder()));
        continue;
      }
      var next =
          records.first(Keys.sales(), ByteString.copyFrom(Keys.sale(erasure.getSale()).end()));
      if (next == null) {
        budget--;
        return true;
      }
      erasure.setSale(Keys.sales().textIn(next.getKey()));
      String house = Records.parse(next.getValue(), SaleRecord.parser()).getHouse();
      if (house.equals(erasure.getHouse())) {
        begin(workingSet.saleToChange(erasure.getSale()), erasure);
      }
    }
    return false;
  }

  private void begin(Sale sale, Erasure.Builder erasure) {
    String id = erasure.getBidder();
    eraseFiles(sale, id);
    Bidder bidder = workingSet.bidder(sale, id);
    if (bidder.isRegistered()) {
      bidder.state.clearName().clearEmail();
      sale.changed(bidder);
      // The bidder's own are few, by the limit on their keys, so they are not left half done.
      Keys own = Keys.commandKeys(sale.id, false).text(id);
      for (var from = ByteString.copyFrom(own.bytes()); !from.isEmpty(); ) {
        from = eraseAnswers(own, from, id);
      }
      erasure.setNextAnswer(ByteString.copyFrom(Keys.commandKeys(sale.id, true).bytes()));
    }
  }

  /** What files have said of the bidder, and what one that is being imported says. */
  private void eraseFiles(Sale sale, String id) {
    if (sale.isStaging() && !sale.state.getImport().getOfLots()) {
      sale.state.getImportBuilder().addErased(id);
    }
    BidderSpec listed = records.find(Keys.listed(sale.id, id), BidderSpec.parser());
    if (listed != null) {
      records.put(Keys.listed(sale.id, id), nameless(listed));
    }
    if (workingSet.shard.features().weighsCells() && workingSet.bidder(sale, id).isRegistered()) {
      Keys key = Keys.bidderCells(sale.id, id);
      FileCells cells = records.find(key, FileCells.parser());
      records.put(key, BidderCells.erased(cells == null ? FileCells.getDefaultInstance() : cells));
    }
    ImportRow row = workingSet.findRow(sale, id);
    if (row != null && (row.hasBidder() || row.hasListed())) {
      var erased = row.toBuilder();
      if (row.hasBidder()) {
        erased.setBidder(nameless(row.getBidder()));
      }
      if (row.hasCells()) {
        erased.setCells(BidderCells.erased(row.getCells()));
      }
      if (row.hasListed()) {
        erased.setListed(nameless(row.getListed()));
      }
      records.put(Keys.importRow(sale.id, id), erased.build());
    }
  }

  private static BidderSpec nameless(BidderSpec spec) {
    return spec.toBuilder().clearName().clearEmail().build();
  }

  /** Reads at least one answer, and returns the key to go on from, or nothing after the last. */
  private ByteString eraseAnswers(Keys answers, ByteString from, String bidder) {
    List<byte[]> naming = new ArrayList<>();
    ByteString[] next = {ByteString.EMPTY};
    records.scan(
        answers,
        from,
        (key, value) -> {
          if (names(Records.parse(value, CommandRecord.parser()), bidder)) {
            naming.add(key);
          }
          if (--budget <= 0) {
            next[0] = ByteString.copyFrom(Arrays.copyOf(key, key.length + 1));
          }
          return budget > 0;
        });
    // The digest goes too, since a guess at the name could be checked against it.
    var blank = Result.newBuilder().setRegistration(Registration.getDefaultInstance()).build();
    var erased = CommandRecord.newBuilder().setErased(true).setResult(blank.toByteString()).build();
    naming.forEach(key -> records.store().put(key, erased.toByteArray()));
    return next[0];
  }

  private static boolean names(CommandRecord answer, String bidder) {
    Registration it =
        Records.parse(answer.getResult().toByteArray(), Result.parser()).getRegistration();
    return it.getBidder().equals(bidder) && !(it.getName().isEmpty() && it.getEmail().isEmpty());
  }

  private static Keys key(String house, String bidder) {
    return Keys.erasures().text(house).text(bidder);
  }
}
