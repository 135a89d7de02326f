package gavel.auction.state;

import gavel.ports.Deadlines;
import gavel.protocol.Epoch;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.LeaseTable;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.store.GapRecord;
import gavel.protocol.auction.store.ShardRecord;
import gavel.protocol.house.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all of a shard's sales share: its time, its gaps and its epoch. */
public final class Shard {
  /** A gap this long counts as a pause. A shorter one is an ordinary failover. */
  public static final long LONG_GAP_MS = Deadlines.GAP;

  /** An owner whose last entry came this soon after its first has hardly served a bid. */
  private static final long FLEETING_OWNER_MS = 100;

  public final ShardRecord.Builder state;

  /** The sales that the entry's gaps concern. "" stands for all. */
  public final Set<String> salesWithGaps = new TreeSet<>();

  final GapIndex gapIndex;

  private final Records records;
  private long previousStamp;
  private SaleTimes previousHeard = SaleTimes.all(0);
  private boolean gapInEntry;
  private boolean vouchInEntry;

  /** How far {@link #now} is put back for the command being applied. */
  private long backdated;

  /** How long the staff's command that is being applied has waited. */
  private long waited;

  Shard(Records records) {
    this.records = records;
    gapIndex = new GapIndex(records);
    ShardRecord saved = records.find(Keys.shard(), ShardRecord.parser());
    state =
        saved == null
            ? ShardRecord.newBuilder().setFormat(FormatFeatures.OLDEST)
            : saved.toBuilder();
    if (state.getFormat() < FormatFeatures.OLDEST || state.getFormat() > FormatFeatures.NEWEST) {
      throw new IllegalStateException(
          "the shard is stored in format "
              + state.getFormat()
              + ", which this version cannot read");
    }
  }

  public FormatFeatures features() {
    return FormatFeatures.of(state);
  }

  public void overruleFully(boolean followLostLots) {
    state.setOverrulesFully(features().defersToBooks());
    if (followLostLots) {
      state.setFollowsLostLots(features().defersToBooks());
    }
  }

  public void listReserves() {
    state.setListsReserves(features().guardsEditsFromFiles());
  }

  public void raiseLevel(int level) {
    if (features().hasLevels() && level <= FormatFeatures.LEVEL) {
      boolean before = features().movesAllOrNone();
      state.setLevel(Math.max(level, state.getLevel()));
      if (!before && features().movesAllOrNone()) {
        state.setAllOrNoneSince(now());
      }
    }
  }

  public void upgrade(int format) {
    if (format <= state.getFormat() || format > FormatFeatures.NEWEST) {
      return;
    }
    if (!features().tracksExtensions()) {
      state.setFirstRulesGaps(state.getGaps());
    }
    state.setFormat(format);
    noteClose();
  }

  public void noteClose() {
    if (features().knowsHouses()) {
      state.setLastClosedAt(Math.max(now(), state.getLastClosedAt()));
    }
  }

  /** The stamp of the entry being applied, or between entries, of the last one. */
  public long now() {
    return state.getStamp() - backdated;
  }

  /** Ends up to these times are final: no bid from before them is still on its way. */
  public SaleTimes heard() {
    return new SaleTimes(sharedHeard(), state.getSalesHeardMap());
  }

  public long heard(Sale sale) {
    return state.getSalesHeardOrDefault(sale.id, sharedHeard());
  }

  private long sharedHeard() {
    return state.getStamp() - state.getWatermarkLagMs();
  }

  /** {@link #heard} as of the entry before, which is committed. */
  SaleTimes previousHeard() {
    return previousHeard;
  }

  public long previousHeard(Sale sale) {
    return previousHeard.of(sale.id);
  }

  /** Applies a rule as if the entry had an earlier stamp. */
  public <T extends @Nullable Object> T asOf(long time, Supplier<T> rule) {
    backdateTo(time);
    T result = rule.get();
    endBackdating();
    return result;
  }

  /** The same for all that follows, until {@link #endBackdating}. */
  public void backdateTo(long time) {
    backdated = state.getStamp() - time;
  }

  public void endBackdating() {
    backdated = 0;
  }

  /** Applies a command of staff that reached the owner at this time. */
  public <T> T askedAt(long time, Supplier<T> command) {
    waited = features().datesCorrections() ? now() - time : 0;
    T result = command.get();
    waited = 0;
    return result;
  }

  /** When that command came, or outside one, now. */
  public long askedAt() {
    return now() - waited;
  }

  /**
   * That command may move the ends after this time: it came before them, and none has been told.
   */
  public long movableAfter(Sale sale) {
    return Math.max(askedAt(), sale.state.getEndsToldThrough());
  }

  /** The public form of a count that must outrank every count from before a restore. */
  public long version(long revision) {
    return Epoch.start(state.getEpoch()) + revision;
  }

  /** The next of a count that clients see as it is stored, and which must outrank lost ones. */
  public long next(long count) {
    return (features().outranksLostCounts() ? Math.max(count, version(0)) : count) + 1;
  }

  public long nextRevision(Profile saved) {
    return features().outranksLostProfiles() ? next(saved.getRevision()) : saved.getRevision() + 1;
  }

  public long version(Lot lot) {
    return version(lot.state.getRevision());
  }

  public void countOpenLots(Sale sale, int more) {
    state.setOpenLots(state.getOpenLots() + more);
    if (sale.isTimed()) {
      state.setOpenTimedLots(state.getOpenTimedLots() + more);
    }
  }

  public void beginEntry(long stamp, SaleTimes heard) {
    if (vouchInEntry) {
      vouchInEntry = false;
      state.setVouchedAt(stamp);
    }
    if (stamp < now()) {
      throw new IllegalStateException("time went back from " + now() + " to " + stamp);
    }
    previousStamp = now();
    previousHeard = heard();
    state.setStamp(stamp);
    setHeard(heard.combine(previousHeard, (time, before) -> Math.clamp(time, before, stamp)));
    gapInEntry = false;
    // An owner ticks every second, so it was frozen or its time has jumped.
    if (stamp - previousStamp >= LONG_GAP_MS) {
      recordGap();
    }
  }

  private void setHeard(SaleTimes heard) {
    state.setWatermarkLagMs(now() - heard.shared());
    state.clearSalesHeard().putAllSalesHeard(heard.behind());
  }

  public void endEntry() {
    records.put(Keys.shard(), state.build());
  }

  /** Records that no bid could be taken between the last entry and this one. */
  public void recordGap() {
    if (gapInEntry || state.getOpenTimedLots() == 0) {
      return;
    }
    gapInEntry = true;
    // Before there were outages, only owners that fell one after another made one long gap.
    GapRecord last = state.getLastGap();
    boolean runsOn =
        !features().joinsGaps()
            && state.hasLastGap()
            && last.getTo() - last.getSince() < LONG_GAP_MS
            && previousStamp - last.getTo() < FLEETING_OWNER_MS;
    long from = previousHeard.shared();
    long since = runsOn ? Math.min(last.getSince(), from) : from;
    var gap = GapRecord.newBuilder().setFrom(from).setTo(now()).setSince(since);
    gap.putAllSalesFrom(previousHeard.behind());
    state.setLastGap(gap.setUnlimited(features().extendsForEveryFailover()));
    recordGap(state.getLastGap());
  }

  /** Records a gap that the owner saw for itself. */
  public void recordGap(OwnerCommand.Gap gap) {
    if (features().keepsLeases()) {
      state.setGivenBackAt(now());
    }
    if (state.getOpenTimedLots() > 0) {
      recordGap(
          GapRecord.newBuilder()
              .setFrom(Math.clamp(gap.getFrom(), state.getMovedThrough(), now()))
              .setTo(now())
              .setSince(Math.clamp(gap.getSince(), 0, now()))
              .setUnlimited(gap.getUnlimited())
              .setSale(features().keepsLeases() ? gap.getSale() : "")
              .putAllSalesFrom(gap.getSale().isEmpty() ? heard().behind() : Map.of())
              .build());
    }
  }

  private void recordGap(GapRecord gap) {
    record(features().joinsGaps() && gap.getSale().isEmpty() ? joinOutage(gap) : gap);
    if (features().waitsForWatermarks()
        && gap.getSale().isEmpty()
        && (gap.getUnlimited() || gap.getTo() - gap.getSince() >= LONG_GAP_MS)) {
      state.setMovedThrough(now());
      setHeard(SaleTimes.all(now()));
    }
  }

  /**
   * Adds a gap to the last outage, unless its trouble began later and bidders have had time to
   * retry since. It returns the gap with the whole outage's length, so that the grace does not
   * depend on how that was logged. One with no length of its own only keeps the outage open, and
   * stays a short gap.
   */
  private GapRecord joinOutage(GapRecord gap) {
    ShardRecord.Outage.Builder outage = state.getOutageBuilder();
    boolean resumes = gap.getSince() < outage.getUntil();
    if (outage.getNumber() == 0 || (!resumes && gap.getFrom() >= outage.getUntil() + LONG_GAP_MS)) {
      outage.clear().setNumber(state.getGaps() + 1);
    }
    long began = Math.max(Math.max(gap.getFrom(), gap.getSince()), outage.getUntil());
    long length = Math.max(now() - gap.getSince(), outage.getLength() + now() - began);
    outage.setLength(length).setUntil(now());
    long since = gap.getSince() == now() ? now() : now() - length;
    return gap.toBuilder().setSince(since).setOutage(outage.getNumber()).build();
  }

  /** The last outage. Before format 7 it is the last change or stall of an owner. */
  public Outage outage() {
    GapRecord last = state.getLastGap();
    long until = state.getOutage().getUntil();
    return state.hasOutage()
        ? new Outage(until - state.getOutage().getLength(), until, last.getTo())
        : new Outage(last.getSince(), last.getTo(), last.getTo());
  }

  public @Nullable LeaseTable leases() {
    return records.find(Keys.leases(), LeaseTable.parser());
  }

  public void setLeases(LeaseTable table) {
    if (features().keepsLeases()) {
      records.put(Keys.leases(), table);
    }
  }

  public void recordRestore(long epoch) {
    // Ends that were not final at the backup fell in a gap, whose bids are gone.
    // A gap in this entry has already given that time back.
    pauseAll(features().datesRecoveries() && !gapInEntry ? previousHeard : SaleTimes.all(0));
    enterEpoch(epoch);
    if (features().datesRecoveries()) {
      state.setRecovered(epoch).clearVouchedAt();
    }
  }

  /**
   * Enters the epoch of an entry's token, and returns whether that is a later one. After a vouch
   * the shard may have forgotten closes, so nothing is sold until it has been given the bookings.
   */
  public boolean followToken(long fencingToken) {
    long epoch = Epoch.of(fencingToken);
    if (epoch > Epoch.MAX) {
      return false;
    }
    if (isNewVouch(fencingToken)) {
      upgrade(3);
      pauseAll(heard());
      BooksGiven given = state.getBooksGiven();
      if (given.getId() != 0 && (given.getRestored() || given.hasRestore())) {
        BooksGiven restore = given.getRestored() ? given : given.getRestore();
        state.setHeldRestore(restore.toBuilder().setByMark(given.getByMark()));
      }
      state.setRecovered(epoch).setAwaitsBooks(true).clearBooksGiven();
      vouchInEntry = features().tracesFeedEpochs();
      if (features().marksUnconfirmed()) {
        state
            .addUnconfirmedBuilder()
            .setFrom(Math.min(heard().earliest(), now() - state.getUncommittedMs()))
            .setThrough(now());
      }
    }
    boolean later = features().followsEpochs() && epoch > state.getEpoch();
    if (later) {
      enterEpoch(epoch);
    }
    return later;
  }

  public boolean isNewVouch(long fencingToken) {
    return Epoch.isVouched(fencingToken) && Epoch.of(fencingToken) > state.getRecovered();
  }

  /** Bookings that were gathered before the last vouch do not count. */
  public void booksRead(long epoch) {
    if (epoch >= state.getRecovered()) {
      state.clearAwaitsBooks().clearBooksGiven().clearHeldRestore();
    }
  }

  /**
   * Ends the hold for all but some houses. Theirs outlasts {@link #booksRead}, which a later
   * recovery logs on the strength of an archive that lacks their last bookings too.
   */
  public void holdHouses(BooksGiven recovery) {
    if (state.getAwaitsBooks() && recovery.getEpoch() >= state.getRecovered()) {
      booksRead(recovery.getEpoch());
      setHeldHouses(recovery, recovery.getHousesList());
    }
  }

  public void releaseHouses(BooksGiven shown) {
    BooksGiven held = state.getHeldHouses();
    if (shown.getId() == held.getId() && shown.getEpoch() >= state.getRecovered()) {
      List<String> rest = new ArrayList<>(held.getHousesList());
      rest.removeAll(shown.getHousesList());
      setHeldHouses(held, rest);
    }
  }

  private void setHeldHouses(BooksGiven recovery, List<String> houses) {
    if (houses.isEmpty()) {
      state.clearHeldHouses();
    } else {
      state.setHeldHouses(recovery.toBuilder().clearHouses().addAllHouses(houses));
    }
  }

  /** Whether a recovery holds this house's sales, alone or with all others. */
  public boolean awaitsBooksOf(String house) {
    return state.getAwaitsBooks() || isHeld(house);
  }

  private boolean isHeld(String house) {
    return state.hasHeldHouses() && state.getHeldHouses().getHousesList().contains(house);
  }

  /** Holds the sales until the receiver has confirmed these books. A late copy changes nothing. */
  public void booksGiven(BooksGiven given) {
    boolean ofThisRestore =
        given.getRestored() && given.getEpoch() != 0 && given.getEpoch() == state.getRecovered();
    if (ofThisRestore) {
      state.setAwaitsBooks(true).setBooksGiven(given).clearHeldRestore();
    } else if (state.getAwaitsBooks() && given.getEpoch() >= state.getRecovered()) {
      state.setBooksGiven(inPlaceOf(state.getBooksGiven(), given));
    }
  }

  /** The receiver may know the recovery already, by its id or by its marks, so those stay. */
  private BooksGiven.Builder inPlaceOf(BooksGiven earlier, BooksGiven given) {
    var next = (earlier.getId() == 0 ? given : earlier).toBuilder();
    if (state.hasHeldRestore()) {
      next.setRestore(state.getHeldRestore());
    }
    return next.setEpoch(state.getRecovered())
        .setBookings(given.getBookings())
        .setDigest(given.getDigest())
        .setHousesShown(given.getHousesShown())
        .addAllHouses(
            given.getHousesList().stream()
                .filter(it -> !next.getHousesList().contains(it))
                .toList())
        .setRestored(given.getRestored() || earlier.getRestored())
        .setByMark(given.getByMark() || earlier.getByMark() || next.getRestore().getByMark());
  }

  /**
   * Whether the house is held, or this is a restore that the receiver has yet to confirm, so that
   * another may be selling.
   */
  public boolean holdsBids(String house) {
    return isHeld(house)
        || state.getBooksGiven().getHoldsBids()
        || state.getHeldRestore().getHoldsBidsInAVouch();
  }

  public boolean isHeldByAVouch() {
    return state.getAwaitsBooks() && !state.getBooksGiven().getRestored();
  }

  /** When the last restore or vouch paused this sale with the rest. */
  public long pausedAllAt(String sale) {
    return state.getLastRestore() == 0 ? 0 : pausesAt(gap(state.getLastRestore()), sale);
  }

  static long pausesAt(GapRecord restore, String sale) {
    return restore.getFrom() == 0 ? restore.getTo() : beganAt(restore, sale);
  }

  static long beganAt(GapRecord gap, String sale) {
    return gap.getSalesFromOrDefault(sale, gap.getFrom());
  }

  /** A healthy shard enters the directory's epoch too, and its editions then still stand. */
  public boolean hasLostNothingSince(long epoch) {
    return features().keepsEditionsThroughEpochs()
        && epoch >= state.getRecovered()
        && epoch <= state.getEpoch();
  }

  private void pauseAll(SaleTimes from) {
    var restore = GapRecord.newBuilder().setFrom(from.shared()).setTo(now()).setRestore(true);
    restore.putAllSalesFrom(from.behind());
    record(restore.setPreviousRestore(state.getLastRestore()).build());
    state.setLastRestore(state.getGaps());
  }

  private void enterEpoch(long epoch) {
    state.setEpoch(epoch).setSettlements(version(0));
  }

  GapRecord gap(long number) {
    return records.get(Keys.gap(number), GapRecord.parser());
  }

  private void record(GapRecord gap) {
    salesWithGaps.add(gap.getSale());
    state.setGaps(state.getGaps() + 1);
    var stored =
        gap.toBuilder()
            .setThirdRules(features().shiftsOnlyForKnownEnds())
            .setKeepsSpacing(features().keepsSpacing())
            .setSkipsEmptyShift(features().skipsEmptyShifts());
    if (features().movesAllOrNone()) {
      stored.setAllOrNoneSince(state.getAllOrNoneSince());
    }
    records.put(Keys.gap(state.getGaps()), stored.build());
    if (features().boundsFolding()) {
      gapIndex.add(state.getGaps(), gap);
    }
  }
}
