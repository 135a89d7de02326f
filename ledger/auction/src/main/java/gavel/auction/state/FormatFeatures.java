package gavel.auction.state;

import gavel.ports.Release;
import gavel.protocol.auction.store.ShardRecord;
import gavel.protocol.auction.store.ShardRecordOrBuilder;

/**
 * The features of a shard's format. An entry's answers may have been given before an upgrade, so
 * every later release must apply it as the one that logged it did.
 *
 * <p>In format 3, commands of the owner switch on the last three. Format 4 always has them.
 *
 * @param overrulesFully whether what follows from an overruled close goes with it
 * @param followsLostLots whether that holds for kept bookings too, and for a resend that stops
 *     between two steps
 * @param listsReserves whether a lot remembers its reserve in the last file
 * @param level see {@link #LEVEL}
 */
public record FormatFeatures(
    int format, boolean overrulesFully, boolean followsLostLots, boolean listsReserves, int level) {
  static final int OLDEST = 1;
  public static final int NEWEST = Release.FORMAT;

  /**
   * How far format 4 grew before 0.5.0 froze it. Its owners log this, so that entries from an
   * earlier build replay as they were answered. Never raise it: 0.5.0 ignores a higher level.
   */
  public static final int LEVEL = 8;

  public static FormatFeatures of(ShardRecordOrBuilder shard) {
    boolean always = shard.getFormat() >= 4;
    return new FormatFeatures(
        shard.getFormat(),
        always || shard.getOverrulesFully(),
        always || shard.getFollowsLostLots(),
        always || shard.getListsReserves(),
        shard.getLevel());
  }

  /** What a shard has as soon as it steps to this format. */
  public static FormatFeatures of(int format) {
    return of(ShardRecord.newBuilder().setFormat(format));
  }

  /** Its owner logs the {@link #LEVEL}. */
  public boolean hasLevels() {
    return format >= 4;
  }

  /** An end is final only once every gateway has been heard, and a gap moves what was due in it. */
  public boolean waitsForWatermarks() {
    return format >= 2;
  }

  /** A sale tracks its extended lots, so that a pause or a gap finds its true first end. */
  boolean tracksExtensions() {
    return format >= 2;
  }

  /** A sweep for due lots counts every timer that it reads, and goes on where it stopped. */
  boolean boundsSweeps() {
    return format >= 2;
  }

  /** A seller may not bid on their own lot. */
  public boolean barsSellers() {
    return format >= 2;
  }

  /** A maximum is cut when its bidder may no longer bid that much. */
  public boolean cutsMaximums() {
    return format >= 2;
  }

  /** A sale counts the editions of its catalogue. */
  boolean countsEditions() {
    return format >= 2;
  }

  /** The refusal of a late bid says when the bid was received. */
  public boolean datesLateBids() {
    return format >= 2;
  }

  /** A shard enters its owner's epoch, and receipts carry it. */
  public boolean followsEpochs() {
    return format >= 2;
  }

  /** The search for a free paddle leaps over long runs of taken ones. */
  public boolean skipsPaddlesInStrides() {
    return format >= 2;
  }

  /** A key's record holds the request's digest as sent, and shares long answers. */
  public boolean knowsRequestsAsSent() {
    return format >= 3;
  }

  /** Each member of staff has an allowance of stored answers. */
  public boolean capsStoredAnswers() {
    return format >= 3;
  }

  /** A bidder cannot use one key for both a bid and a registration. */
  public boolean sharesBiddersKeys() {
    return format >= 3;
  }

  /** Nor for both a bid and a change to a watch list. */
  public boolean sharesWatchKeys() {
    return format >= 5;
  }

  /** A sale keeps revisions, by which crossing edits are refused. */
  public boolean keepsRevisions() {
    return format >= 3;
  }

  /** An import refuses ids that a spreadsheet may have respelt. */
  public boolean catchesRespellings() {
    return format >= 3;
  }

  /** A file that repeats an old value does not undo what staff have set since. */
  public boolean guardsEditsFromFiles() {
    return format >= 3;
  }

  /** A lot keeps its reserve's cell in the last file as one value. */
  public boolean keepsReserveCells() {
    return format >= 4;
  }

  /**
   * Every cell of a file is weighed against earlier files and edits by hand, and a file's timetable
   * allows for groups and corrections.
   */
  public boolean weighsCells() {
    return format >= 5;
  }

  /** The answer to a file keeps how the file was read. */
  public boolean keepsReadings() {
    return format >= 4;
  }

  /** An import's timetable allows for the pauses and gaps since each end was given. */
  public boolean shiftsTimetables() {
    return format >= 3;
  }

  /** Lots close, and a sale can be paused, while a long list is being imported. */
  public boolean runsDuringImports() {
    return format >= 3;
  }

  /** A bid is refused if the premium or tax rose while it was on its way. */
  public boolean guardsCharges() {
    return format >= 3;
  }

  /** A bid may name an edition, keeps its own charges, and fixes its lot's title. */
  public boolean bindsBids() {
    return format >= 4;
  }

  /** A lot's {@link Moves} are linked, so that a re-offer can carry its bids over. */
  public boolean linksMoves() {
    return format >= 4;
  }

  /** Each event is appended to its house's log, where a bid's is also its stored answer. */
  public boolean appendsEvents() {
    return level >= 2;
  }

  /** A lot that a recovery withdraws is marked, so that staff cannot offer it again. */
  public boolean marksDuplicates() {
    return format >= 4;
  }

  /**
   * A closed lot may be sent again with either of its reserves, and a refusal names its re-offer.
   */
  public boolean recognisesClosedLots() {
    return format >= 4;
  }

  /** The rostrum opens a lot only if the clerk has seen how the last one ended. */
  public boolean checksLastLot() {
    return format >= 3;
  }

  /** A lot's history shows the bids that the rostrum turned away. */
  public boolean recordsRostrumRefusals() {
    return format >= 3;
  }

  /** A buyer who is named at the hammer is not recorded as having bid. */
  public boolean marksNamedBuyers() {
    return format >= 3;
  }

  /** A lot notes whose paddle a reopening took back, so that they are told why. */
  public boolean explainsReopenings() {
    return format >= 4;
  }

  /** A live sale that has not started moves on from a withdrawn lot. */
  public boolean passesWithdrawnFirstLot() {
    return format >= 3;
  }

  /** A correction during a pause reckons from the time at which the lots' clocks stopped. */
  public boolean correctsByPausedClock() {
    return format >= 3;
  }

  /** A seller is known by an id that begins or ends with a space. */
  public boolean matchesSellersExactly() {
    return format >= 3;
  }

  /** A maximum that is cut below the next bid falls to the price. */
  public boolean cutsUselessMaximums() {
    return format >= 3;
  }

  /** Staff's commands wait for an end that has passed but is not yet final. */
  public boolean holdsStaffAtOpenEnds() {
    return format >= 3;
  }

  /** A failover extends even a lot that has had its three short gaps. */
  boolean extendsForEveryFailover() {
    return format >= 3;
  }

  /** A sale can be resumed while a long list is being imported. */
  public boolean resumesDuringImports() {
    return level >= 6;
  }

  /** A gap shifts a whole sale only for a lot that is known to be due. */
  boolean shiftsOnlyForKnownEnds() {
    return format >= 3;
  }

  /** The log says which gateway lanes the shard's ends wait for, and a gap may concern one sale. */
  public boolean keepsLeases() {
    return format >= 4;
  }

  /** An entry may make ends final in some sales and not yet in others. */
  public boolean hasFinalityBySale() {
    return format >= 5;
  }

  /** Even a short gap shifts all of a sale's lots equally. */
  boolean keepsSpacing() {
    return format >= 4;
  }

  /** Registering again cannot change a bidder's name or address, and staff can clear them. */
  public boolean guardsBiddersDetails() {
    return format >= 3;
  }

  /** Settlements have a public sequence in their sale. */
  public boolean numbersSettlementsBySale() {
    return format >= 3;
  }

  /** Public counts carry the epoch, so they outrank those that a recovery lost. */
  public boolean outranksLostCounts() {
    return format >= 3;
  }

  /** A recovery records its epoch, and pauses the sales from the last time that was final. */
  public boolean datesRecoveries() {
    return format >= 3;
  }

  /** A recovery keeps the bookings of lost lots, and lets bookings overrule undelivered closes. */
  public boolean defersToBooks() {
    return format >= 3;
  }

  /** A sale's charges wait for staff while the ledgers and the books may disagree about it. */
  public boolean holdsDisputedCharges() {
    return format >= 4;
  }

  /** A bid may be logged as a flat record. */
  public boolean logsFlatBids() {
    return format >= 4;
  }

  /** A shard keeps a copy of its houses' bidders, receivers and webhooks. */
  public boolean knowsHouses() {
    return format >= 4;
  }

  /** A recovery may keep some houses held while the others go on. */
  public boolean holdsHousesApart() {
    return format >= 4;
  }

  /** A house's former accounts addresses are kept, and a booking says which one took it. */
  public boolean keepsFormerAddresses() {
    return format >= 5;
  }

  /** The log records where the books of houses' own receivers stand. */
  public boolean watchesHousesBooks() {
    return format >= 5;
  }

  /** A lost void is taken to have been re-offered as the lot that has the usual id. */
  public boolean guessesReoffers() {
    return followsLostLots && format < 4;
  }

  /** A recovered close is taken to have had any terms that give its amounts. */
  public boolean guessesLostTerms() {
    return format < 4;
  }

  /** Staff cannot add a bidder whose id is a registered one with spaces around it. */
  public boolean refusesPaddedTwins() {
    return format >= 4;
  }

  /** A sale's settlements can be delivered again. */
  public boolean resendsSettlements() {
    return format >= 3;
  }

  /** A resend concerns one receiver, and its copies do not show that the books lack anything. */
  public boolean resendsToOneReceiver() {
    return format >= 5;
  }

  /** A bidder's own registration is an event. */
  public boolean recordsOwnRegistrations() {
    return format >= 5;
  }

  /** Events that may have been uncommitted at a vouch are marked. */
  public boolean marksUnconfirmed() {
    return format >= 5;
  }

  /** A place in the feed says where its epoch began. */
  public boolean tracesFeedEpochs() {
    return format >= 5;
  }

  /** A restore keeps the positions that the books must have passed through. */
  public boolean watchesBooksAcrossRestores() {
    return format >= 5;
  }

  /** A lot stays on its buyer's invoice after an adjustment takes it away. */
  public boolean keepsFormerPurchases() {
    return format >= 3;
  }

  /** A replay keeps what was said at the hammer, and makes no hand in the room a maximum. */
  public boolean replaysTheRoom() {
    return format >= 5;
  }

  /** A correction cannot erase a leader's raise that its sender had not seen. */
  public boolean guardsRaises() {
    return format >= 5;
  }

  /** A deleted or renumbered id keeps its revision and its version. */
  public boolean remembersRemovedLots() {
    return format >= 5;
  }

  /** A lot's description, condition and images stand for its goods, on a re-offer too. */
  public boolean guardsGoods() {
    return format >= 5;
  }

  /** A save that is not from a file sets the reserve that it names, even a lowered one. */
  public boolean obeysSavedReserves() {
    return format >= 5;
  }

  /** An old bid, a close and an after-sale each have the charges of their own time. */
  public boolean datesCharges() {
    return format >= 5;
  }

  /** A leader's bid is refused for its charges before the reserve is consulted. */
  public boolean hidesReserves() {
    return format >= 5;
  }

  /** A maximum that the default limit might have cut has an event, whether or not it was cut. */
  public boolean hidesCuts() {
    return format >= 5;
  }

  /** The shard counts each house's {@link StoredBytes}. */
  boolean countsHousesBytes() {
    return format >= 5;
  }

  /** Staff can correct a lot while a list is put in place, or a bidder if it is a list of lots. */
  public boolean correctsDuringImports() {
    return format >= 5;
  }

  /** Lots that a long strike cannot affect close during it. */
  public boolean closesDuringStrikes() {
    return format >= 5;
  }

  /** The shard lists its long strikes, so that feeds and houses' changes can wait for them. */
  public boolean listsStrikes() {
    return format >= 5;
  }

  /** The house's approval counts wherever a bidder is checked. */
  public boolean admitsOnEveryPath() {
    return format >= 5;
  }

  /** A passed or withdrawn lot can be offered again without its bids. */
  public boolean reoffersUnsoldLotsAfresh() {
    return format >= 5;
  }

  /** Before a live sale starts, the re-offer of its first lot is still first. */
  public boolean keepsReofferFirst() {
    return format >= 5;
  }

  /** A lot whose time was up when staff paused its sale closes during the pause. */
  public boolean closesDuringPauses() {
    return format >= 5;
  }

  /** A bid that staff enter counts from when it was read, and a single one passes an import. */
  public boolean datesClientBids() {
    return format >= 5;
  }

  /** A correction or save is in time if it reached the owner before its lot's end. */
  boolean datesCorrections() {
    return format >= 5;
  }

  /** An adjustment records which of its charges staff stated. */
  public boolean recordsStatedCharges() {
    return format >= 5;
  }

  /** A lot's extension waits for each end in its closing group that has passed and may yet move. */
  public boolean extendsGroupsWhole() {
    return format >= 5;
  }

  /** A gap that moves no end makes no version. */
  public boolean skipsEmptyShifts() {
    return format >= 5;
  }

  /** Staff's commands for one lot, and pauses, count from when a gateway read them, as bids do. */
  public boolean datesStaffCommands() {
    return format >= 6;
  }

  /** A replay checks every bidder as a strike does, and guesses nothing about a lowered maximum. */
  public boolean replaysAsStrikes() {
    return format >= 6;
  }

  /**
   * A file is refused where its meaning is in doubt: after a cut, out of turn, or on moved goods.
   */
  public boolean refusesDoubtfulRows() {
    return format >= 6;
  }

  /** Lots may have attributes, metadata and notices. */
  public boolean keepsDetails() {
    return format >= 6;
  }

  /** A bid keeps what staff lowered it from, and a sale counts its second offers. */
  public boolean recordsCorrections() {
    return format >= 6;
  }

  /** A bid keeps its source and its bidder's class, by which a sale may charge. */
  public boolean itemisesCharges() {
    return format >= 6;
  }

  /** A charge whose accounts system is not known waits until an admin names it. */
  public boolean asksWhereCharged() {
    return format >= 6;
  }

  /** A file of bids may come in parts. */
  public boolean takesParts() {
    return format >= 6;
  }

  /** Watches hear how many versions only moved a clock. An older gateway takes that for news. */
  public boolean countsClockVersions() {
    return format >= 7;
  }

  /** Gaps that follow one another are one outage, which has the effect of a single gap. */
  public boolean joinsGaps() {
    return format >= 7;
  }

  /** Every file's rows pass one gate, and none leaves to other goods what a lot's goods had. */
  public boolean gatesFiles() {
    return format >= 7;
  }

  /**
   * A bid counts alike whether it is placed or held, and each charge follows the bid that it stands
   * for.
   */
  public boolean keepsStandings() {
    return format >= 7;
  }

  /** A bid is refused if its bidder has not seen the lot's saleroom notice. */
  public boolean bindsToNotices() {
    return format >= 7;
  }

  /** A live lot remembers where its leader's bid came from. */
  public boolean keepsLeaderSources() {
    return format >= 6;
  }

  /** Sales retire during an erasure, and an adjustment that a sale has does not revive it. */
  public boolean boundsRevivals() {
    return format >= 7;
  }

  /**
   * A period counts from a sale's kept bookings too, a deletion gives its house the room back, and
   * erasures from before format 6 can be marked.
   */
  public boolean completesDeletions() {
    return format >= 7;
  }

  /** A profile's revision outranks any that a recovery has lost. */
  public boolean outranksLostProfiles() {
    return format >= 7;
  }

  /** A bid may name an edition of an earlier epoch, if its shard has not been recovered since. */
  boolean keepsEditionsThroughEpochs() {
    return format >= 7;
  }

  /** The owner may log {@link Retirements}. */
  public boolean retiresSales() {
    return format >= 6;
  }

  /** Gaps are put in the {@link GapIndex}, and a batch of closes folds only so many. */
  boolean boundsFolding() {
    return format >= 6;
  }

  /** A passed lot can be sold by an adjustment. */
  public boolean hasAfterSales() {
    return level >= 1;
  }

  /** A step of an import ends after so many bytes, and a list of bids may extend only so much. */
  public boolean boundsWork() {
    return format >= 5;
  }

  /** A settlement names its lot's consignor. */
  public boolean namesConsignors() {
    return level >= 1;
  }

  /** The history says what a save changed in a lot or in the terms. */
  public boolean recordsDifferences() {
    return level >= 5;
  }

  /** A sale's view says who may see it, even if that was never set. */
  public boolean showsVisibility() {
    return level >= 3;
  }

  /** A sale knows how soon its extended lots may end, so that no backlog hides one from a gap. */
  boolean bracketsExtensions() {
    return level >= 4;
  }

  /** So does a sale that was made in format 1. */
  boolean bracketsOldSales() {
    return level >= 7;
  }

  /** An import lists its lots' ends, so that a gap sees those that have no timer yet. */
  public boolean listsImportedEnds() {
    return level >= 7;
  }

  /** A gap moves all of a sale's lots if any may be due, and never just some of them. */
  boolean movesAllOrNone() {
    return level >= 8;
  }

  /** A watch concerns every offering of its goods, and the change that was made last stands. */
  public boolean watchesGoods() {
    return level >= 8;
  }
}
