package gavel.cli.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import gavel.cli.CommandFailure;
import gavel.directory.Vouching;
import gavel.ledger.settlement.HandOver;
import gavel.ledger.settlement.Marks;
import gavel.ledger.settlement.PresumedAddress;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.SalePlacement;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/** Gives a running cluster the accounts system's bookings. Doing so again changes nothing. */
final class Reconciling {
  /** Few enough that a shard which is taking bids hardly notices. */
  private static final int BOOKINGS_A_REQUEST = 200;

  private static final long LOOK_MILLIS = 300;

  private final Ledgers ledgers;
  private final PrintWriter out;
  private final Shortfall shortfall;
  private final HouseBookings houses;
  private final boolean receiverDrained;
  private final Owners owners;
  private final Map<Integer, String> failures = new TreeMap<>();
  private final Set<String> remarks = new HashSet<>();

  Reconciling(
      Ledgers ledgers,
      PrintWriter out,
      Shortfall shortfall,
      HouseBookings houses,
      boolean receiverDrained) {
    this.houses = houses;
    this.ledgers = ledgers;
    this.out = out;
    this.shortfall = shortfall;
    this.receiverDrained = receiverDrained;
    owners = new Owners(ledgers, ledgers.survey());
  }

  /**
   * Returns the books once no shard is held, or they have released all the houses that they can.
   * They are read and given again if the receiver books more before it has been fenced.
   *
   * @param recovering shards whose owners must answer, since a silent one shows no hold
   */
  ExportedBooks finish(Path source, Set<Integer> recovering)
      throws IOException, InterruptedException {
    Set<Integer> due = new TreeSet<>(recovering);
    ExportedBooks books = houses.readWith(source);
    Map<Integer, List<String>> told = give(books);
    long deadline = System.nanoTime() + Ledgers.OWNER_WAIT.toNanos();
    Set<String> wereHeld = housesIn(told);
    if (told.containsValue(List.of())) {
      houses.sources.forEach(it -> wereHeld.add(it.house()));
    }
    while (true) {
      Survey survey = ledgers.survey();
      Set<Integer> held = survey.holds().keySet();
      due.addAll(told.keySet());
      // A hold that has narrowed meanwhile may be of houses whose marks these books have.
      boolean allTold = told.entrySet().containsAll(survey.holds().entrySet());
      if (held.isEmpty() && due.stream().allMatch(survey::hasOwner)) {
        return books;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new CommandFailure(obstacle(survey, held.isEmpty() ? due : held));
      }
      boolean isLastWord = allTold && !(books.bundled() && houses.areFolders());
      Set<String> left = housesIn(survey.holds());
      if (allTold
          && !survey.holds().containsValue(List.of())
          && due.stream().allMatch(survey::hasOwner)
          && !left.containsAll(wereHeld)
          && held.stream()
              .map(survey::settlementTrouble)
              .noneMatch(it -> it.isEmpty() || it.contains(Marks.AWAITS_EXPORT))) {
        out.printf(
            "The sales of %s are still held: %s. Then vouch again, with no --lost. Until then, new sales of every house may have to wait.%n",
            String.join(" and ", left), obstacle(survey, held));
        return books;
      }
      if (isLastWord
          && (allSay(survey, held, LostAddress.ADVICE)
              || allSay(survey, held, Marks.AWAITS_FORMER))) {
        throw new CommandFailure(obstacle(survey, held));
      }
      if (isLastWord && allSay(survey, held, Marks.AWAITS_EXPORT)) {
        throw new CommandFailure(
            Marks.AWAITS_EXPORT
                + ". Export them once more, and give --house-bookings for each house that has its own accounts system");
      }
      Thread.sleep(LOOK_MILLIS);
      boolean refused = held.stream().anyMatch(shard -> !survey.settlementTrouble(shard).isEmpty());
      // A file that is being written may have a mark, and not yet all that came before it.
      ExportedBooks newer = refused && books.bundled() ? houses.readWith(source) : books;
      if (!newer.equals(books) || !allTold) {
        books = newer;
        told = give(books);
      }
    }
  }

  /** Ends these shards' holds with no bookings, since their archive has every settled close. */
  void release(Set<Integer> shards, long epoch) throws InterruptedException {
    for (SalePlacement sale : owners.sales()) {
      if (shards.contains(sale.getShard())) {
        tell(Reconcile.newBuilder().setShard(sale.getShard()).setSale(sale.getSale()));
      }
    }
    for (int shard : shards) {
      tell(Reconcile.newBuilder().setShard(shard).setEpoch(epoch));
    }
    requireAllTold();
  }

  private static Set<String> housesIn(Map<Integer, List<String>> holds) {
    return holds.values().stream().flatMap(List::stream).collect(toCollection(TreeSet::new));
  }

  private static boolean allSay(Survey survey, Set<Integer> held, String trouble) {
    return !held.isEmpty()
        && held.stream().map(survey::settlementTrouble).allMatch(it -> it.contains(trouble));
  }

  private static String obstacle(Survey survey, Set<Integer> held) {
    return held.stream()
        .map(survey::settlementTrouble)
        .filter(trouble -> !trouble.isEmpty())
        .findFirst()
        .map(trouble -> trouble + ". Remove any obstacle, and get the bookings afresh")
        .orElse("shards %s have no owner, or no answer from the receiver".formatted(held));
  }

  /** Then tells each shard that was waiting for the bookings that it has had all of its own. */
  private Map<Integer, List<String>> give(ExportedBooks books) throws InterruptedException {
    recordLostAddresses(books);
    shortfall.checkHouses(books);
    List<Settlement> bookings = books.bookings();
    Survey survey = ledgers.survey();
    long epoch = Vouching.lastEpoch(survey.statuses());
    Map<Integer, List<String>> holds = survey.holds();
    var bySale =
        bookings.stream().collect(groupingBy(Settlement::getSale, LinkedHashMap::new, toList()));
    for (List<Settlement> ofSale : bySale.values()) {
      int shard = place(ofSale.getFirst());
      for (List<Settlement> part :
          ofSale.stream().gather(Gatherers.windowFixed(BOOKINGS_A_REQUEST)).toList()) {
        tell(Reconcile.newBuilder().setShard(shard).addAllBookings(part));
      }
    }
    Map<String, Long> settled = new TreeMap<>();
    List<SalePlacement> sales = owners.sales();
    for (SalePlacement sale : sales) {
      // A house that has gone on may have settled more since the export.
      List<String> only = holds.get(sale.getShard());
      if (only != null && (only.isEmpty() || only.contains(sale.getHouse()))) {
        var request = Reconcile.newBuilder().setShard(sale.getShard()).setSale(sale.getSale());
        settled.put(sale.getSale(), tell(request).getSettledLots());
      }
    }
    shortfall.check(books, settled, sales);
    setLostAddressesAside();
    var last = Reconcile.newBuilder().setEpoch(epoch).addAllMarks(books.marks());
    last.addAllHouseMarks(books.houseMarks()).setToConfirm(shortfall.toConfirm(books));
    for (int shard : holds.keySet()) {
      tell(last.clone().setShard(shard));
    }
    if (receiverDrained) {
      for (int shard : owners.shardsForSales()) {
        tell(Reconcile.newBuilder().setShard(shard).setReceiverDrained(true));
      }
    }
    requireAllTold();
    return holds;
  }

  /**
   * One that is recorded gets a revision of today, which must not hide those that came after it.
   */
  private void recordLostAddresses(ExportedBooks books) throws InterruptedException {
    Map<String, Long> recorded = new HashMap<>();
    for (HandOver each : HandOver.among(books.marks())) {
      var lost = each.asLostAddress(books.houseMarks()).toBuilder();
      lost.getAccountsBuilder()
          .setRevision(Math.max(each.revision(), recorded.getOrDefault(each.house(), 0L) + 1));
      owners
          .askDirectory(Ask.newBuilder().setChangeHouse(lost).build())
          .getHouse()
          .getChangesList()
          .forEach(it -> recorded.put(each.house(), it.getRevision()));
    }
  }

  private void setLostAddressesAside() throws InterruptedException {
    for (String house : shortfall.acceptedHouses) {
      var change =
          PresumedAddress.setAside(owners.accountsChanges(house), Instant.now().toEpochMilli());
      if (change.isPresent()) {
        owners.askDirectory(Ask.newBuilder().setChangeHouse(change.get()).build());
      }
    }
  }

  private void requireAllTold() {
    if (!failures.isEmpty()) {
      throw new CommandFailure(String.join("; ", failures.values()));
    }
  }

  /**
   * A sale that the directory has lost is given the shard in which staff will find its bookings.
   */
  private int place(Settlement booking) throws InterruptedException {
    var find = FindSale.newBuilder().setSale(booking.getSale()).setHouse(booking.getHouse());
    return owners
        .askDirectory(Ask.newBuilder().setFindSale(find.setPlace(true).setBooked(true)).build())
        .getFacts()
        .getFactsList()
        .stream()
        .filter(Fact::hasSale)
        .findFirst()
        .orElseThrow(() -> new CommandFailure("sale " + booking.getSale() + " could not be placed"))
        .getSale()
        .getShard();
  }

  /** A shard that fails once is told no more, and does not hold the others up. */
  private Answer tell(Reconcile.Builder request) throws InterruptedException {
    if (!failures.containsKey(request.getShard())) {
      try {
        Answer answer = owners.ask(request.getShard(), Ask.newBuilder().setReconcile(request));
        answer.getRemarksList().stream().filter(remarks::add).forEach(out::println);
        return answer;
      } catch (CommandFailure failure) {
        failures.put(request.getShard(), String.valueOf(failure.getMessage()));
      }
    }
    return Answer.getDefaultInstance();
  }
}
