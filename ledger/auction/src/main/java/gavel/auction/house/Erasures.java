package gavel.auction.house;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.BidderCells;
import gavel.auction.state.Bidder;
import gavel.auction.state.Keys;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.CommandRecord;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.auction.store.SaleState;
import gavel.protocol.house.Erasure;
import gavel.protocol.house.ErasureOrBuilder;
import gavel.protocol.house.HouseCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes a bidder's name and email from every sale of their house. Answers are not filed by whom
 * they name, so it reads those of each sale that knows the bidder, a bounded step at a time.
 */
final class Erasures {
  /** Each costs the decoding of a pack or two. */
  private static final int RETIRED_SALES_A_STEP = 32;

  private static final int ROWS_A_SALES_STEP = 250;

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

  /**
   * For the owner. Applying a step may read no pack, so this reads ahead in the retired sales, and
   * says which the step can pass over. That holds until the next pack is made.
   */
  Optional<HouseCommand.Builder> nextStep(int rows, Consumer<String> revive) {
    var step = HouseCommand.newBuilder().setEraseStep(rows);
    Erasure erasure = workingSet.shard.state.getLastPack() == 0 ? null : first();
    if (erasure == null) {
      return Optional.of(step);
    }
    if (isHalfwayInRetiredSale(erasure)) {
      revive.accept(erasure.getSale());
      return Optional.empty();
    }
    var unnamed = step.getUnnamedBuilder();
    if (workingSet.shard.features().boundsRevivals()) {
      unnamed.setLastPack(workingSet.shard.state.getLastPack());
    }
    unnamed.setHouse(erasure.getHouse()).setBidder(erasure.getBidder());
    unnamed.setAfter(erasure.getSale()).setThrough(erasure.getSale());
    int[] left = {rows, RETIRED_SALES_A_STEP};
    boolean[] stopped = {false};
    List<String> named = new ArrayList<>();
    records.scanAfter(
        Keys.sales(),
        Keys.sale(erasure.getSale()),
        (key, value) -> {
          String sale = Keys.sales().textIn(key);
          if (isOfHouse(value, erasure) && isRetired(sale)) {
            left[1]--;
            // Past the stop it only has packs fetched, so that they come side by side.
            stopped[0] |=
                !isUnnamedIn(sale, erasure.getBidder(), stopped[0] ? _ -> {} : named::add);
          }
          if (!stopped[0]) {
            unnamed.setThrough(sale);
          }
          return --left[0] > 0 && left[1] > 0 && named.isEmpty();
        });
    named.forEach(revive);
    boolean waits =
        stopped[0]
            && unnamed.getThrough().equals(erasure.getSale())
            && erasure.getNextAnswer().isEmpty();
    return waits ? Optional.empty() : Optional.of(step);
  }

  /** It looks at every row that {@link #begin} starts from. */
  private boolean isUnnamedIn(String sale, String bidder, Consumer<String> revive) {
    var rows =
        Stream.of(
            Keys.bidder(sale, bidder), Keys.listed(sale, bidder), Keys.importRow(sale, bidder));
    Optional<Boolean> named =
        workingSet.past.read(() -> rows.anyMatch(key -> records.store().get(key.bytes()) != null));
    if (named.orElse(false)) {
      revive.accept(sale);
    }
    return !named.orElse(true);
  }

  private @Nullable Erasure first() {
    var first = records.first(Keys.erasures(), ByteString.copyFrom(Keys.erasures().bytes()));
    return first == null ? null : Records.parse(first.getValue(), Erasure.parser());
  }

  private static boolean isOfHouse(byte[] saleRecord, ErasureOrBuilder erasure) {
    return Records.parse(saleRecord, SaleRecord.parser()).getHouse().equals(erasure.getHouse());
  }

  private boolean isRetired(String sale) {
    return workingSet.shard.state.getLastPack() > 0
        && records.get(Keys.saleState(sale), SaleState.parser()).getRetired();
  }

  private boolean isHalfwayInRetiredSale(ErasureOrBuilder erasure) {
    return workingSet.shard.features().boundsRevivals()
        && !erasure.getNextAnswer().isEmpty()
        && isRetired(erasure.getSale())
        && !workingSet.deletions.isDeleted(erasure.getSale());
  }

  private boolean covers(HouseCommand.Unnamed unnamed, Erasure.Builder erasure, byte[] sale) {
    return (!workingSet.shard.features().boundsRevivals()
            || unnamed.getLastPack() == workingSet.shard.state.getLastPack())
        && unnamed.getHouse().equals(erasure.getHouse())
        && unnamed.getBidder().equals(erasure.getBidder())
        && Arrays.compareUnsigned(Keys.sale(unnamed.getAfter()).bytes(), sale) < 0
        && Arrays.compareUnsigned(sale, Keys.sale(unnamed.getThrough()).bytes()) <= 0;
  }

  void step(int rows, HouseCommand.Unnamed unnamed) {
    // Deleted sales are passed over, so they must have no rows left.
    budget = workingSet.shard.state.getEmptyingCount() > 0 ? 0 : rows;
    while (budget > 0) {
      Erasure first = first();
      if (first == null) {
        workingSet.shard.state.clearErasing();
        return;
      }
      var erasure = first.toBuilder();
      Keys key = key(erasure.getHouse(), erasure.getBidder());
      if (advance(erasure, unnamed)) {
        records.delete(key);
      } else {
        records.put(key, erasure.build());
      }
    }
  }

  /** Returns whether it has finished. */
  private boolean advance(Erasure.Builder erasure, HouseCommand.Unnamed unnamed) {
    if (isHalfwayInRetiredSale(erasure)) {
      budget = 0;
    }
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
      String sale = Keys.sales().textIn(next.getKey());
      if (isOfHouse(next.getValue(), erasure) && !workingSet.deletions.isDeleted(sale)) {
        if (!isRetired(sale)) {
          begin(workingSet.saleToChange(sale), erasure);
        } else if (!covers(unnamed, erasure, next.getKey())) {
          budget = 0;
          return false;
        }
      }
      erasure.setSale(sale);
    }
    return false;
  }

  private void begin(Sale sale, Erasure.Builder erasure) {
    String id = erasure.getBidder();
    if (eraseBidder(sale, id)) {
      // The bidder's own are few, by the limit on their keys, so they are not left half done.
      Keys own = Keys.commandKeys(sale.id, false).text(id);
      for (var from = ByteString.copyFrom(own.bytes()); !from.isEmpty(); ) {
        from = eraseAnswers(own, from, id);
      }
      erasure.setNextAnswer(ByteString.copyFrom(Keys.commandKeys(sale.id, true).bytes()));
    }
  }

  /** Erases the names in the next rows of a sale whose house keeps them no longer. */
  void eraseSome(Sale sale) {
    Set<String> bidders = new TreeSet<>();
    List<byte[]> answers = new ArrayList<>();
    List<Keys> tables = Keys.namingTables(sale.id);
    Set<Byte> ofAnswers =
        Set.of(Keys.commandKeys("", true).bytes()[0], Keys.commandKeys("", false).bytes()[0]);
    ByteString through =
        records.scanSome(
            tables,
            sale.state.getSweptThrough(),
            ROWS_A_SALES_STEP,
            (key, value) -> {
              if (!ofAnswers.contains(key[0])) {
                bidders.add(tables.getFirst().textIn(key));
              } else if (names(value, _ -> true)) {
                answers.add(key);
              }
            });
    bidders.forEach(id -> eraseBidder(sale, id));
    answers.forEach(this::eraseAnswer);
    sale.state.setSweptThrough(through).setDetailsErased(through.isEmpty());
  }

  /** Returns whether they are registered. */
  private boolean eraseBidder(Sale sale, String id) {
    eraseFiles(sale, id);
    Bidder bidder = workingSet.bidder(sale, id);
    if (bidder.isRegistered()) {
      bidder.state.clearName().clearEmail().clearTelephone();
      sale.changed(bidder);
    }
    return bidder.isRegistered();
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
          if (names(value, bidder::equals)) {
            naming.add(key);
          }
          if (--budget <= 0) {
            next[0] = ByteString.copyFrom(Arrays.copyOf(key, key.length + 1));
          }
          return budget > 0;
        });
    naming.forEach(this::eraseAnswer);
    return next[0];
  }

  /** The digest goes too, since a guess at the name could be checked against it. */
  private void eraseAnswer(byte[] key) {
    var blank = Result.newBuilder().setRegistration(Registration.getDefaultInstance()).build();
    var erased = CommandRecord.newBuilder().setErased(true).setResult(blank.toByteString()).build();
    records.store().put(key, erased.toByteArray());
  }

  private static boolean names(byte[] answer, Predicate<String> bidder) {
    ByteString stored = Records.parse(answer, CommandRecord.parser()).getResult();
    Result result = Records.parse(stored.toByteArray(), Result.parser());
    Registration it = result.getRegistration();
    Call call = result.getCall();
    return (bidder.test(it.getBidder()) && !(it.getName().isEmpty() && it.getEmail().isEmpty()))
        || (bidder.test(call.getBidder())
            && !(call.getName().isEmpty() && call.getTelephone().isEmpty()));
  }

  private static Keys key(String house, String bidder) {
    return Keys.erasures().text(house).text(bidder);
  }
}
