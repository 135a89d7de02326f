package gavel.auction.bidders;

import com.google.protobuf.ByteString;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Houses;
import gavel.auction.state.ImportRows;
import gavel.auction.state.Keys;
import gavel.auction.state.Platforms;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Spellings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.BidderRecord;
import gavel.protocol.auction.store.ImportRow.Effect;
import gavel.protocol.house.HouseBidder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Who may bid in a sale: registrations, paddles and limits. */
public final class Registry {
  private static final int PADDLE_STRIDE = 1_000;
  private static final Pattern ONLY_SPACES = Pattern.compile("[\\s\\p{Z}\\p{Cf}]+");

  private final WorkingSet workingSet;

  public Registry(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /**
   * A registered bidder, by id or else by paddle. If both are given they must agree. A platform's
   * paddle needs no registration.
   */
  public @Nullable Bidder find(Sale sale, String id, int paddle) {
    String standIn = Platforms.standIn(sale, paddle);
    if (!standIn.isEmpty()) {
      return id.isEmpty() || id.equals(standIn) ? workingSet.bidder(sale, standIn) : null;
    }
    String named = id.isEmpty() ? holder(sale, paddle) : id;
    if (!SizeLimits.isId(named)) {
      return null;
    }
    Bidder bidder = workingSet.bidder(sale, named);
    return bidder.isRegistered() && (paddle == 0 || paddle == bidder.state.getPaddle())
        ? bidder
        : null;
  }

  /** Counts a new key, or returns the refusal if the bidder has used all of theirs. */
  public @Nullable Result spendKey(Sale sale, Bidder bidder) {
    int max = sale.terms().getMaxKeysPerBidder();
    if (bidder.state.getKeys() >= max) {
      return Code.TOO_MANY_KEYS.result("a bidder may use " + max + " keys in this sale");
    }
    bidder.state.setKeys(bidder.state.getKeys() + 1);
    sale.tallied(bidder);
    return null;
  }

  /**
   * A first bid is enough to register where registration is open, or for a bidder whom the house
   * has approved. The sale's own decline stands.
   */
  public void admitIfOpen(Sale sale, Bidder bidder) {
    admitIfOpen(sale, bidder, false);
  }

  /** The same at the bidder's own request, which earns an online paddle. */
  public void admitOnlineIfOpen(Sale sale, Bidder bidder) {
    admitIfOpen(sale, bidder, true);
  }

  private void admitIfOpen(Sale sale, Bidder bidder, boolean online) {
    if (bidder.isApproved()) {
      return;
    }
    admitIfPlatforms(sale, bidder);
    boolean trusted = workingSet.houses.statusOf(sale, bidder) == HouseBidder.Status.APPROVED;
    boolean open = sale.terms().getRegistration() == SaleTerms.Admission.OPEN;
    if (!bidder.isRegistered() && (open || trusted)) {
      enrol(sale, bidder, RegistrationStatus.APPROVED, online ? nextOnlinePaddle(sale) : 0);
    } else if (trusted && bidder.state.getStatus() == RegistrationStatus.PENDING) {
      setStatus(sale, bidder, RegistrationStatus.APPROVED);
    }
  }

  /** A platform vets its own bidders. */
  public void admitIfPlatforms(Sale sale, Bidder bidder) {
    if (!bidder.isRegistered() && Platforms.paddleOf(sale, bidder.id) != 0) {
      enrol(sale, bidder, RegistrationStatus.APPROVED, 0);
    }
  }

  /**
   * A buyer whose registration a restore may have lost. Unless it is open, staff must approve them.
   */
  public Bidder recover(Sale sale, String id, int paddle) {
    Bidder bidder = workingSet.bidder(sale, id);
    if (!bidder.isRegistered()) {
      boolean free =
          isPaddle(paddle)
              && holder(sale, paddle).isEmpty()
              && Platforms.standIn(sale, paddle).isEmpty();
      boolean open =
          workingSet.shard.features().defersToBooks()
              && sale.terms().getRegistration() == SaleTerms.Admission.OPEN;
      var status = open ? RegistrationStatus.APPROVED : RegistrationStatus.PENDING;
      enrol(sale, bidder, status, free ? paddle : 0);
    }
    return bidder;
  }

  /** A bidder's own request. It fills in what is missing, and never overrides staff. */
  public Result register(Sale sale, String id, Register request) {
    var problems = new Problems();
    checkName(request.getName(), problems);
    problems.line("email", request.getEmail());
    SaleConditions.checkVersion(sale, request.getAcceptsConditions(), problems);
    Bidder bidder = workingSet.bidder(sale, id);
    if (workingSet.shard.features().guardsBiddersDetails()) {
      requireSame("name", bidder.state.getName(), request.getName(), problems);
      requireSame("email", bidder.state.getEmail(), request.getEmail(), problems);
    }
    if (problems.any()) {
      return problems.refusal();
    }
    boolean created = !bidder.isRegistered();
    admitOnlineIfOpen(sale, bidder);
    if (!bidder.isRegistered()) {
      enrol(sale, bidder, RegistrationStatus.PENDING, nextOnlinePaddle(sale));
    }
    if (bidder.state.getName().isEmpty()) {
      bidder.state.setName(request.getName());
    }
    if (bidder.state.getEmail().isEmpty()) {
      bidder.state.setEmail(request.getEmail());
    }
    sale.changed(bidder);
    if (created && workingSet.shard.features().recordsOwnRegistrations()) {
      var event = Event.newBuilder().setType(Event.Type.BIDDER_CHANGED).setBidder(id);
      workingSet.history.add(
          sale, event.setCode(bidder.state.getStatus().name().toLowerCase(Locale.ROOT)));
    }
    new SaleConditions(workingSet).accept(sale, bidder, request.getAcceptsConditions());
    return result(sale, bidder, created);
  }

  private void checkName(String name, Problems problems) {
    problems.line("name", name);
    if (workingSet.shard.features().refusesDoubtfulRows()) {
      problems.require(!ONLY_SPACES.matcher(name).matches(), "name", "has nothing but spaces");
    }
  }

  private static void requireSame(String field, String present, String given, Problems problems) {
    if (!present.isEmpty() && !given.isEmpty() && !given.equals(present)) {
      problems.conflict(
          Code.BIDDER_EXISTS,
          field,
          "differs from the registration's, which only staff can change");
    }
  }

  public Result putBidder(Sale sale, Command command) {
    BidderSpec spec = command.getPutBidder();
    Result result = putBidders(sale, command, List.of(spec), false);
    return result.hasRefusal()
        ? result
        : result(
            sale, workingSet.bidder(sale, spec.getBidder()), result.getImported().getCreated() > 0);
  }

  public Result putBidders(Sale sale, Command command, List<BidderSpec> specs, boolean dryRun) {
    if (specs.size() > SizeLimits.MAX_LIST) {
      return Code.TOO_LARGE.result("a list may have " + SizeLimits.MAX_LIST + " bidders");
    }
    var problems = new Problems();
    Set<String> ids = new HashSet<>();
    Set<Integer> paddles = new HashSet<>();
    for (int i = 0; i < specs.size(); i++) {
      BidderSpec spec = specs.get(i);
      problems.at(i, spec.getBidder());
      check(sale, spec, ids.add(spec.getBidder()), paddles.add(spec.getPaddle()), problems);
    }
    if (problems.any()) {
      return problems.refusal();
    }
    var imported = Imported.newBuilder().setDryRun(dryRun);
    // Paddles that the list names are given out before any that are numbered automatically.
    List<BidderSpec> ordered = new ArrayList<>(specs);
    ordered.sort((a, b) -> Boolean.compare(a.getPaddle() == 0, b.getPaddle() == 0));
    for (BidderSpec spec : ordered) {
      if (count(sale, spec, imported) != Effect.NONE && !dryRun) {
        save(sale, spec, command);
      }
    }
    return Result.newBuilder().setImported(imported).build();
  }

  /** Checks one bidder of a list, who may not be the first to have that id or paddle. */
  public void check(
      Sale sale, BidderSpec spec, boolean first, boolean firstPaddle, Problems problems) {
    problems.require(SizeLimits.isId(spec.getBidder()), "bidder", SizeLimits.ID_RULE);
    problems.require(first, "bidder", "is listed twice");
    if (spec.getCreate() && find(sale, spec.getBidder(), 0) != null) {
      problems.conflict(Code.BIDDER_EXISTS, "bidder", "is already registered for this sale");
    }
    refuseTwin(sale, spec.getBidder(), problems);
    checkName(spec.getName(), problems);
    problems.line("email", spec.getEmail());
    problems.line("consignor", spec.getConsignor());
    problems.require(
        spec.getBuyerClass().isEmpty()
            || sale.terms().getBuyerClassesList().stream()
                .anyMatch(it -> it.getCode().equals(spec.getBuyerClass())),
        "buyer_class",
        "is not one of the sale's buyer classes");
    problems.require(spec.getStatus() != RegistrationStatus.UNRECOGNIZED, "status", "is unknown");
    problems.amountOrZero("limit", spec.getLimit());
    problems.require(
        !(spec.hasLimit() && spec.getClearLimit()), "limit", "cannot be both set and cleared");
    problems.require(
        spec.getName().isEmpty() || !spec.getClearName(), "name", "cannot be both set and cleared");
    problems.require(
        spec.getEmail().isEmpty() || !spec.getClearEmail(),
        "email",
        "cannot be both set and cleared");
    int paddle = spec.getPaddle();
    if (paddle != 0) {
      problems.require(isPaddle(paddle), "paddle", "must be from 1 to " + SizeLimits.MAX_PADDLE);
      problems.require(firstPaddle, "paddle", "is listed twice");
      OtherPlatform platform = Platforms.ofPaddle(sale.terms(), paddle);
      int standsFor = Platforms.paddleOf(sale, spec.getBidder());
      if (standsFor != 0 && standsFor != paddle) {
        problems.conflict(Code.PADDLE_TAKEN, "paddle", "cannot change, since it is a platform's");
      } else if (standsFor == 0 && platform != null) {
        problems.conflict(
            Code.PADDLE_TAKEN, "paddle", "is kept for " + Platforms.withRange(platform));
      }
      String holder = holder(sale, paddle);
      if (!holder.isEmpty() && !holder.equals(spec.getBidder())) {
        problems.conflict(Code.PADDLE_TAKEN, "paddle", "belongs to " + SizeLimits.quote(holder));
      }
    }
  }

  /** Nobody could tell the two apart on a screen. Twins that exist can still be changed. */
  private void refuseTwin(Sale sale, String id, Problems problems) {
    String bare = Spellings.stripped(id);
    if (workingSet.shard.features().refusesPaddedTwins()
        && !bare.equals(id)
        && find(sale, id, 0) == null
        && find(sale, bare, 0) != null) {
      problems.conflict(
          Code.BIDDER_EXISTS, "bidder", "is " + SizeLimits.quote(bare) + " with spaces around it");
    }
  }

  /** Counts what saving a checked bidder would do. */
  public Effect count(Sale sale, BidderSpec spec, Imported.Builder counts) {
    Bidder bidder = workingSet.bidder(sale, spec.getBidder());
    BidderRecord present = bidder.state.build();
    BidderRecord wanted = merge(present, spec);
    if (wanted.getStatus() == RegistrationStatus.APPROVED && !countsAsBarred(sale, bidder)) {
      counts.setApproved(counts.getApproved() + 1);
    }
    Effect change = bidder.isRegistered() ? Effect.UPDATE : Effect.CREATE;
    Effect effect = wanted.equals(present) ? Effect.NONE : change;
    ImportRows.count(effect, counts);
    return effect;
  }

  public boolean countsAsBarred(Sale sale, Bidder bidder) {
    return workingSet.shard.features().refusesDoubtfulRows()
        && workingSet.houses.statusOf(sale, bidder) == HouseBidder.Status.BARRED;
  }

  /** The bidder to whom the sale's import gives this paddle, or "". */
  public String namedFor(Sale sale, int paddle) {
    return workingSet.records.findId(Keys.importPaddle(sale.id, paddle));
  }

  /** Steps over up to {@code max} numbers that are taken, and returns whether the next is free. */
  public boolean skipTaken(Sale sale, int max) {
    for (int i = 0; i < max; i++) {
      if (holder(sale, sale.state.getLastPaddle() + 1).isEmpty()) {
        return true;
      }
      sale.state.setLastPaddle(sale.state.getLastPaddle() + 1);
    }
    return false;
  }

  private BidderRecord merge(BidderRecord present, BidderSpec spec) {
    var wanted = present.toBuilder();
    // A long list's rows come back from the store with every field.
    boolean mayClear = workingSet.shard.features().guardsBiddersDetails();
    if (!spec.getName().isEmpty() || (mayClear && spec.getClearName())) {
      wanted.setName(spec.getName());
    }
    if (!spec.getEmail().isEmpty() || (mayClear && spec.getClearEmail())) {
      wanted.setEmail(spec.getEmail());
    }
    if (spec.getStatus() != RegistrationStatus.UNREGISTERED) {
      wanted.setStatus(spec.getStatus()).setDeclinedByFile(spec.getDeclinedByFile());
    } else if (present.getStatus() == RegistrationStatus.UNREGISTERED) {
      wanted.setStatus(RegistrationStatus.APPROVED);
    }
    if (spec.getPaddle() != 0) {
      wanted.setPaddle(spec.getPaddle());
    }
    if (spec.hasBuyerClass()) {
      wanted.setBuyerClass(spec.getBuyerClass());
    }
    if (spec.hasConsignor()) {
      wanted.setConsignor(spec.getConsignor().strip());
    }
    if (spec.hasLimit()) {
      wanted.setLimit(spec.getLimit());
    } else if (spec.getClearLimit()) {
      wanted.clearLimit();
    }
    return wanted.build();
  }

  /** Registers or changes a bidder who has been checked. */
  public void save(Sale sale, BidderSpec spec, Command command) {
    Bidder bidder = workingSet.bidder(sale, spec.getBidder());
    var state = bidder.state;
    BidderRecord wanted = merge(state.build(), spec);
    if (bidder.isRegistered()) {
      setStatus(sale, bidder, wanted.getStatus());
      if (wanted.getPaddle() != state.getPaddle()) {
        workingSet.records.delete(Keys.paddles(sale.id).number(state.getPaddle()));
        givePaddle(sale, bidder, wanted.getPaddle());
      }
    } else {
      enrol(sale, bidder, wanted.getStatus(), wanted.getPaddle());
    }
    if (state.hasLimit() && !wanted.hasLimit()) {
      bidder.noteLessRoom(workingSet.shard);
    }
    state.setName(wanted.getName()).setEmail(wanted.getEmail()).clearLimit();
    state.setBuyerClass(wanted.getBuyerClass());
    state.setConsignor(wanted.getConsignor()).setDeclinedByFile(wanted.getDeclinedByFile());
    if (wanted.hasLimit()) {
      state.setLimit(wanted.getLimit());
    }
    workingSet.storedBytes.add(
        sale.record().getHouse(), sale.id, state.build().getSerializedSize());
    state.setEdited(Math.max(state.getEdited(), sale.state.getEdits().getBidders()));
    workingSet.history.add(
        sale,
        History.byStaff(Event.Type.BIDDER_CHANGED, command)
            .setBidder(bidder.id)
            .setAmount(state.getLimit())
            .setCode(state.getStatus().name().toLowerCase(Locale.ROOT)));
  }

  private void enrol(Sale sale, Bidder bidder, RegistrationStatus status, int paddle) {
    sale.state.setBidders(sale.state.getBidders() + 1);
    bidder.state.setNumber(sale.state.getBidders()).setRegisteredAt(workingSet.shard.now());
    setStatus(sale, bidder, status);
    int standsFor = Platforms.paddleOf(sale, bidder.id);
    int given = standsFor != 0 ? standsFor : paddle;
    givePaddle(sale, bidder, given != 0 ? given : nextPaddle(sale, bidder));
  }

  /** A platform's buyers are never in the room, so they are numbered after its range. */
  private int nextPaddle(Sale sale, Bidder bidder) {
    OtherPlatform platform = Platforms.named(sale.terms(), Platforms.of(sale, bidder.id));
    if (platform == null || !workingSet.shard.features().gatesFiles()) {
      return nextPaddle(sale);
    }
    int next = freeAfter(sale, Math.max(platform.getLastPaddle(), sale.state.getLastBuyerPaddle()));
    if (!isPaddle(next)) {
      return nextPaddle(sale);
    }
    sale.state.setLastBuyerPaddle(next);
    return next;
  }

  private int nextPaddle(Sale sale) {
    sale.state.setLastPaddle(freeAfter(sale, sale.state.getLastPaddle()));
    return sale.state.getLastPaddle();
  }

  private int nextOnlinePaddle(Sale sale) {
    int first = sale.terms().getFirstOnlinePaddle();
    if (first == 0) {
      return nextPaddle(sale);
    }
    int last = Math.max(first - 1, sale.state.getLastOnlinePaddle());
    sale.state.setLastOnlinePaddle(freeAfter(sale, last));
    return sale.state.getLastOnlinePaddle();
  }

  private int freeAfter(Sale sale, int paddle) {
    int last = paddle;
    while (true) {
      for (int i = 0; i < PADDLE_STRIDE; i++) {
        OtherPlatform platform = Platforms.ofPaddle(sale.terms(), ++last);
        if (platform != null) {
          last = platform.getLastPaddle();
        } else if (holder(sale, last).isEmpty()) {
          return last;
        }
      }
      // Staff may have given out hundreds of thousands, which is too many to try one by one.
      while (workingSet.shard.features().skipsPaddlesInStrides()
          && !holder(sale, last + PADDLE_STRIDE).isEmpty()) {
        last += PADDLE_STRIDE;
      }
    }
  }

  private void givePaddle(Sale sale, Bidder bidder, int paddle) {
    if (workingSet.shard.features().refusesDoubtfulRows()) {
      keepReferencesApart(sale, bidder, paddle);
    }
    bidder.state.setPaddle(paddle);
    workingSet.records.putId(Keys.paddles(sale.id).number(paddle), bidder.id);
  }

  /**
   * An invoice is known by the paddle that its buyer had at their first purchase. Once a buyer has
   * given one up, any paddle that is given out may be that one, so its holder's number is added.
   */
  private void keepReferencesApart(Sale sale, Bidder bidder, int newPaddle) {
    var state = bidder.state;
    if (state.getPaddle() != 0 && hasBought(sale, bidder)) {
      if (state.getReference().isEmpty()) {
        state.setReference("" + state.getPaddle());
        sale.state.setHasFormerPaddles(true);
      }
    } else if (sale.state.getHasFormerPaddles()) {
      state.setReference(newPaddle + "-" + state.getNumber());
    }
  }

  private boolean hasBought(Sale sale, Bidder bidder) {
    Keys purchases = Keys.purchases(sale.id).text(bidder.id);
    return workingSet.records.first(purchases, ByteString.copyFrom(purchases.bytes())) != null;
  }

  public String holder(Sale sale, int paddle) {
    String holder = workingSet.records.findId(Keys.paddles(sale.id).number(paddle));
    return holder.isEmpty() && sale.isInstalling() ? namedFor(sale, paddle) : holder;
  }

  private static boolean isPaddle(int paddle) {
    return paddle > 0 && paddle <= SizeLimits.MAX_PADDLE;
  }

  private static void setStatus(Sale sale, Bidder bidder, RegistrationStatus status) {
    count(sale, bidder.state.getStatus(), -1);
    count(sale, status, 1);
    bidder.state.setStatus(status);
    sale.changed(bidder);
  }

  private static void count(Sale sale, RegistrationStatus status, int more) {
    if (status == RegistrationStatus.PENDING) {
      sale.state.setPendingBidders(sale.state.getPendingBidders() + more);
    } else if (status == RegistrationStatus.APPROVED) {
      sale.state.setApprovedBidders(sale.state.getApprovedBidders() + more);
    }
  }

  public Result result(Sale sale, Bidder bidder, boolean created) {
    return Result.newBuilder()
        .setRegistration(registration(workingSet.houses, sale, bidder))
        .setCreated(created)
        .build();
  }

  public static Registration registration(Houses houses, Sale sale, Bidder bidder) {
    var state = bidder.state;
    var registration =
        Registration.newBuilder()
            .setSale(sale.id)
            .setBidder(bidder.id)
            .setName(state.getName())
            .setEmail(state.getEmail())
            .setStatus(state.getStatus())
            .setPaddle(state.getPaddle())
            .setConsignor(state.getConsignor())
            .setBuyerClass(state.getBuyerClass())
            .setCommitted(state.getCommitted())
            .setRegisteredAt(state.getRegisteredAt())
            .setAcceptedConditions(state.getAcceptedConditions())
            .addAllEitherOrs(state.getEitherOrsList())
            .setHouseStatus(houses.statusOf(sale, bidder));
    long limit = bidder.limit(sale);
    return (limit == SizeLimits.MAX_COMMITTED ? registration : registration.setLimit(limit))
        .build();
  }
}
