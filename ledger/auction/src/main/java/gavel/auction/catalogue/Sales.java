package gavel.auction.catalogue;

import gavel.auction.settlement.Charges;
import gavel.auction.settlement.Disputes;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Ends;
import gavel.auction.state.History;
import gavel.auction.state.Keys;
import gavel.auction.state.Money;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Rfc3339;
import gavel.auction.state.Sale;
import gavel.auction.state.SaleViews;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleTerms.Visibility;
import gavel.protocol.auction.store.SaleRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Staff's commands on a sale as a whole. */
public final class Sales {
  private static final long DEFAULT_SOFT_CLOSE_MS = 120_000;
  private static final long DEFAULT_FAIR_WARNING_MS = 5_000;
  private static final int DEFAULT_MAX_KEYS = 20_000;
  private static final long DAY_MS = 86_400_000;
  private static final int MAX_BIDDERS_SEARCHED = 2_000;
  private static final int MAX_BANDS = 100;
  private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3}");

  private final WorkingSet workingSet;
  private final Charges charges;

  public Sales(WorkingSet workingSet) {
    this.workingSet = workingSet;
    charges = new Charges(workingSet);
  }

  public Result create(Command command) {
    SaleTerms terms = withDefaults(command.getPutSale(), SaleTerms.getDefaultInstance());
    Problems problems = check(terms);
    problems.require(SizeLimits.isId(command.getSale()), "sale", SizeLimits.ID_RULE);
    if (problems.any()) {
      return problems.refusal();
    }
    Sale sale =
        workingSet.createSale(
            command.getSale(),
            SaleRecord.newBuilder()
                .setHouse(command.getActor().getHouse())
                .setTerms(terms)
                .setCreatedAt(workingSet.shard.now())
                .setListsLowerings(workingSet.shard.features().replaysAsStrikes())
                .setCreatedEpoch(
                    workingSet.shard.features().datesRecoveries()
                        ? workingSet.shard.state.getEpoch()
                        : 0)
                .build());
    workingSet.history.add(sale, History.byStaff(Event.Type.SALE_CREATED, command));
    new Disputes(workingSet).saleCreated(sale.id);
    return result(sale).toBuilder().setCreated(true).build();
  }

  public Result update(Sale sale, Command command) {
    SaleTerms terms = withDefaults(command.getPutSale(), sale.terms());
    Problems problems = check(terms);
    ChargeChecks.checkKept(sale, terms, problems);
    PlatformChecks.checkKept(workingSet.records, sale, terms, problems);
    checkFixed(sale, terms, problems);
    checkOpening(sale, terms, problems);
    if (command.getGuardsLimits()) {
      checkLimitsKeepTheirWorth(sale, terms, problems);
    }
    if (problems.any()) {
      return problems.refusal();
    }
    if (!terms.equals(sale.terms())) {
      var changed = History.byStaff(Event.Type.SALE_CHANGED, command);
      if (workingSet.shard.features().recordsDifferences()) {
        changed.setDifference(Differences.of(sale.terms(), terms));
      }
      if (workingSet.shard.features().hidesCuts() && lowersDefaultLimit(sale.terms(), terms)) {
        sale.state.setLimitFalls(sale.state.getLimitFalls() + 1);
      }
      if (terms.getFirstOnlinePaddle() != sale.terms().getFirstOnlinePaddle()) {
        sale.state.clearLastOnlinePaddle();
      }
      charges.replace(sale, terms);
      sale.setTerms(terms);
      workingSet.records.put(Keys.sale(sale.id), sale.record());
      workingSet.history.add(sale, changed);
    }
    return result(sale);
  }

  private static boolean lowersDefaultLimit(SaleTerms from, SaleTerms to) {
    return to.hasDefaultLimit()
        && (!from.hasDefaultLimit() || to.getDefaultLimit() < from.getDefaultLimit());
  }

  public Result pause(Sale sale, Command command) {
    Result refusal = Announcements.check("message", command.getPause().getMessage());
    if (refusal != null) {
      return refusal;
    }
    if (!sale.isPaused()) {
      long at = Math.min(workingSet.shard.heard(sale), workingSet.shard.movableAfter(sale));
      workingSet.clocks.catchUp(sale, at);
      workingSet.clocks.pause(sale, at);
      sale.state.setPausedByStaff(workingSet.shard.features().closesDuringPauses());
      workingSet.history.add(sale, History.byStaff(Event.Type.PAUSED, command));
    }
    Announcements.paused(workingSet, sale, command);
    return result(sale);
  }

  public Result resume(Sale sale, Command command) {
    if (sale.isPaused()) {
      long shift = workingSet.clocks.resume(sale);
      sale.state.clearPausedByStaff();
      workingSet.history.add(sale, History.byStaff(Event.Type.RESUMED, command).setShiftMs(shift));
      Announcements.resumed(workingSet, sale, command);
    }
    return result(sale);
  }

  private Result result(Sale sale) {
    return Result.newBuilder().setSale(SaleViews.of(workingSet.shard, sale)).build();
  }

  /**
   * A program that knows nothing of drafts or sealed books must not end one by saving its terms.
   */
  private static SaleTerms withDefaults(SaleTerms given, SaleTerms present) {
    var terms =
        SaleTerms.newBuilder()
            .setSoftCloseMs(DEFAULT_SOFT_CLOSE_MS)
            .setFairWarningMs(DEFAULT_FAIR_WARNING_MS)
            .setMaxKeysPerBidder(DEFAULT_MAX_KEYS)
            .setVisibility(present.getVisibility())
            .setSealedBook(present.getSealedBook())
            .mergeFrom(given);
    if (!terms.getSealedBook()) {
      terms.clearSealedBook();
    }
    return (terms.getVisibility() == Visibility.UNLISTED ? terms.clearVisibility() : terms).build();
  }

  private static Problems check(SaleTerms terms) {
    var problems = new Problems();
    problems.title(terms.getTitle());
    problems.text("description", terms.getDescription());
    problems.line("time_zone", terms.getTimeZone());
    problems.line("venue", terms.getVenue());
    problems.within("starts_at", terms.getStartsAt(), 0, SizeLimits.MAX_TIME);
    problems.require(
        CURRENCY.matcher(terms.getCurrency()).matches(),
        "currency",
        "must be three capital letters, such as GBP");
    problems.require(terms.getKind() != SaleTerms.Kind.UNRECOGNIZED, "kind", "is unknown");
    problems.require(
        terms.getRegistration() != SaleTerms.Admission.UNRECOGNIZED, "registration", "is unknown");
    problems.require(terms.getVisibility() != Visibility.UNRECOGNIZED, "visibility", "is unknown");
    problems.require(
        !terms.getSealedBook() || terms.getKind() == SaleTerms.Kind.LIVE,
        "book",
        "can be sealed only in a live sale, since a timed lot is open from the start");
    problems.within("bidding_opens_at", terms.getBiddingOpensAt(), 0, SizeLimits.MAX_TIME);
    problems.within("soft_close_ms", terms.getSoftCloseMs(), 0, SizeLimits.MAX_SOFT_CLOSE_MS);
    problems.within("fair_warning_ms", terms.getFairWarningMs(), 1, DAY_MS);
    problems.within("max_keys_per_bidder", terms.getMaxKeysPerBidder(), 1, Integer.MAX_VALUE);
    problems.within("tax_bps", terms.getTaxBps(), 0, Money.WHOLE_BPS);
    problems.within(
        "first_online_paddle", terms.getFirstOnlinePaddle(), 0, SizeLimits.MAX_PADDLE / 10);
    problems.amountOrZero("default_limit", terms.getDefaultLimit());

    var increments = terms.getIncrementsList();
    checkBands("increments", increments.stream().map(band -> band.getFrom()).toList(), problems);
    increments.forEach(band -> problems.amount("increments.step", band.getStep()));
    var tiers = terms.getPremiumList();
    checkBands("premium", tiers.stream().map(tier -> tier.getFrom()).toList(), problems);
    tiers.forEach(tier -> problems.within("premium.bps", tier.getBps(), 0, Money.WHOLE_BPS));

    problems.require(terms.getTaxCodesCount() <= MAX_BANDS, "tax_codes", "has too many entries");
    ChargeChecks.check(terms, problems);
    PlatformChecks.check(terms, problems);
    Set<String> codes = new HashSet<>();
    for (var code : terms.getTaxCodesList()) {
      problems.require(SizeLimits.isId(code.getCode()), "tax_codes.code", SizeLimits.ID_RULE);
      problems.require(codes.add(code.getCode()), "tax_codes.code", "is listed twice");
      problems.within("tax_codes.hammer_bps", code.getHammerBps(), 0, Money.WHOLE_BPS);
      problems.within("tax_codes.premium_bps", code.getPremiumBps(), 0, Money.WHOLE_BPS);
    }
    return problems;
  }

  static void checkBands(String field, List<Long> starts, Problems problems) {
    boolean ascending = starts.isEmpty() || starts.getFirst() == 0;
    for (int i = 1; i < starts.size(); i++) {
      ascending &= starts.get(i) > starts.get(i - 1) && SizeLimits.isAmount(starts.get(i));
    }
    problems.require(ascending, field, "must start from 0 and ascend");
    problems.require(starts.size() <= MAX_BANDS, field, "may have " + MAX_BANDS + " bands");
  }

  private static void checkFixed(Sale sale, SaleTerms terms, Problems problems) {
    SaleTerms present = sale.terms();
    if (sale.state.getLots() > 0) {
      String reason = "cannot change once the sale has lots";
      if (!terms.getCurrency().equals(present.getCurrency())) {
        problems.conflict(Code.TERMS_FIXED, "currency", reason);
      }
      if (terms.getKind() != present.getKind()) {
        problems.conflict(Code.TERMS_FIXED, "kind", reason);
      }
      if (!present.getTaxCodesList().stream().allMatch(code -> hasCode(terms, code.getCode()))) {
        problems.conflict(
            Code.TERMS_FIXED, "tax_codes", "cannot be removed once the sale has lots");
      }
    }
    if (sale.state.getHasBids() && terms.getSealedBook() != present.getSealedBook()) {
      problems.conflict(Code.TERMS_FIXED, "book", "cannot change once the sale has a bid");
    }
    if (sale.state.getHasBids() && !terms.getIncrementsList().equals(present.getIncrementsList())) {
      problems.conflict(Code.TERMS_FIXED, "increments", "cannot change once the sale has a bid");
    }
  }

  /**
   * No lot may close before anyone could bid on it, and a sale that has begun cannot be unbegun.
   */
  private void checkOpening(Sale sale, SaleTerms terms, Problems problems) {
    if (terms.getVisibility() == Visibility.DRAFT) {
      if (!sale.isDraft()) {
        problems.conflict(
            Code.TERMS_FIXED, "visibility", "cannot be draft once the sale is published");
      }
      return;
    }
    long now = workingSet.shard.now();
    long opensAt = Math.max(now, terms.getBiddingOpensAt());
    boolean putOff = opensAt > Math.max(now, sale.terms().getBiddingOpensAt());
    if (putOff && (sale.state.getHasBids() || sale.state.getStarted())) {
      problems.conflict(
          Code.TERMS_FIXED, "bidding_opens_at", "cannot be put off once bidding has begun");
    } else if ((putOff || sale.isDraft()) && Ends.earliest(sale) <= opensAt) {
      problems.conflict(
          Code.LOT_CONFLICT,
          "ends_at",
          "of lot %s must be after bidding opens, at %s"
              .formatted(SizeLimits.quote(sale.state.getCurrentLot()), Rfc3339.of(opensAt)));
    }
  }

  /** Limits are kept in minor units, so 50,000 pounds would become 5,000,000 yen. */
  private void checkLimitsKeepTheirWorth(Sale sale, SaleTerms terms, Problems problems) {
    int digits = Money.minorDigits(sale.terms().getCurrency());
    if (digits == Money.minorDigits(terms.getCurrency()) || sale.state.getLots() > 0) {
      return;
    }
    String rule = "cannot change to one with other decimal places ";
    if (sale.state.getBidders() > MAX_BIDDERS_SEARCHED) {
      problems.conflict(
          Code.TERMS_FIXED, "currency", rule + "with over " + MAX_BIDDERS_SEARCHED + " bidders");
      return;
    }
    workingSet.records.scanAfter(
        Keys.paddles(sale.id),
        Keys.paddles(sale.id).number(0),
        (_, id) -> {
          Bidder bidder = workingSet.bidder(sale, Records.id(id));
          if (bidder.state.hasLimit()) {
            problems.conflict(
                Code.TERMS_FIXED,
                "currency",
                rule
                    + "while bidders have limits; remove them first, such as that of "
                    + SizeLimits.quote(bidder.id));
          }
          return !bidder.state.hasLimit();
        });
  }

  static boolean hasCode(SaleTerms terms, String taxCode) {
    return terms.getTaxCodesList().stream().anyMatch(code -> code.getCode().equals(taxCode));
  }
}
