package gavel.auction.twin;

import gavel.protocol.PlatformIds;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Draws one sale's commands. Each is given to the twin, whose answer the machine's must match. */
final class Draws {
  static final String RELAYED = PlatformIds.ofPaddle("mart", 5001);
  static final List<String> BIDDERS = List.of("A", "B", "C", "D", RELAYED);

  final Evening evening;
  final Twin sale;
  private final OfficeDraws office;
  private final BidDraws bids;
  private final CorrectionDraws corrections;

  private final boolean beginsOld;

  /** A draw is listed as often as its weight. */
  private final List<Runnable> table = new ArrayList<>();

  Draws(Evening evening, String id, Twin.Kind kind, boolean beginsOld) {
    this.evening = evening;
    this.beginsOld = beginsOld;
    long increment = evening.pick(0L, 7L, 10L);
    long softClose = evening.pick(0L, 3_000L, 120_000L);
    sale = new Twin(id, kind, increment, softClose, new Rates(25, false, 0, 0, false));
    sale.now = evening.room.now;
    office = new OfficeDraws(this, increment);
    bids = new BidDraws(this);
    corrections = new CorrectionDraws(this, bids);
    add(30, bids::online, bids::forClient);
    add(sale.isTimed() ? 2 : 45, bids::rostrum);
    add(8, office::resume, office::decide, corrections::adjust, corrections::nameBuyer);
    add(
        5,
        office::catalogue,
        bids::file,
        bids::cancel,
        corrections::strike,
        corrections::correctPaddle);
    add(3, office::saveTerms, corrections::lowerMaximum, bids::fromPlatform, office::call);
    add(
        2,
        corrections::failToPay,
        office::register,
        office::watch,
        office::edit,
        corrections::lowerReserve);
    add(1, office::pause, office::conditions, office::announce, office::reorder, office::aside);
    add(1, bids::endGroup, corrections::erase, corrections::eraseUnseen, corrections::endSale);
  }

  private void add(int weight, Runnable... draws) {
    for (Runnable draw : draws) {
      table.addAll(Collections.nCopies(weight, draw));
    }
  }

  /** Publishes the sale. In an old format it also takes some bids, which outlive the upgrade. */
  void begin() {
    office.publish(beginsOld);
    for (int n = beginsOld ? 12 : 0; n > 0; n--) {
      evening.<Runnable>pick(bids::online, bids::forClient).run();
    }
    evening.flush();
  }

  void itemise() {
    office.saveTerms();
    office.admitPlatformsPaddle();
  }

  /** A run of commands that chance would seldom draw. */
  void finish() {
    if (sale.kind == Twin.Kind.SEALED_BOOK) {
      corrections.carryUnderAHand();
    }
  }

  void next() {
    evening.oneOf(table).run();
  }

  /** The last offering of some recent goods, which have more often than not yet to close. */
  TwinLot lot() {
    List<TwinLot> last =
        sale.lots.values().stream()
            .filter(lot -> lot.reofferOf.isEmpty())
            .map(lot -> sale.lastOffering(lot.id))
            .toList();
    List<TwinLot> open = last.stream().filter(lot -> !sale.clock.isOver(lot)).toList();
    List<TwinLot> from = open.isEmpty() || chance(5) ? last : open;
    return evening.oneOf(from.subList(Math.max(0, from.size() - 5), from.size()));
  }

  /** Someone whom staff can name. */
  String registered() {
    return evening.oneOf(BIDDERS.stream().filter(id -> sale.person(id).registered).toList());
  }

  boolean chance(int oneIn) {
    return evening.random.nextInt(oneIn) == 0;
  }

  Command.Builder staff() {
    return evening.room.staff();
  }

  Result ask(Query.Builder query) {
    evening.flush();
    return evening.room.ask(query.setSale(sale.id));
  }
}
