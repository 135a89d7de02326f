package gavel.simulator;

import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The house's staff: they set up sales, pause and resume them, and run the rostrum. */
final class Staff {
  static final int INCREMENT = 100;

  static final long ONLINE_FEE = 7;

  /** Each bidder's spending limit in each sale. Busy lots reach it. */
  static final long LIMIT = 60 * INCREMENT;

  /** Whether there has been a vouch, which refuses any import that began before it. */
  BooleanSupplier afterAVouch = () -> false;

  /** Whether some lots are of the kinds that need format 4. */
  boolean variesLots;

  /**
   * Whether live sales have a sealed book, and all sales a platform and a fee for buying online.
   */
  boolean seals;

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final List<Lot> lots = new ArrayList<>();
  private final List<String> sales = new ArrayList<>();
  private final List<Lot> firstLots = new ArrayList<>();
  private final List<String> sealedSales = new ArrayList<>();
  private final Revisions revisions;
  private int working;

  /** Takes on the new lot that an opening has made. */
  BiConsumer<Lot, Result> onReplay = (_, _) -> {};

  Staff(World world, Clients clients, Evidence evidence) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    revisions = new Revisions(world, clients, evidence, lots::add);
  }

  /** The lots whose creation has been acknowledged. */
  List<Lot> lots() {
    return lots;
  }

  boolean isSealed(String sale) {
    return sealedSales.contains(sale);
  }

  /** The first lot of each sale, from before the sale exists. */
  List<Lot> firstLots() {
    return firstLots;
  }

  /** Whether a sale is still being set up or paused, or a clerk still has lots to call. */
  boolean isBusy() {
    return working > 0 || revisions.isBusy();
  }

  /** Sets up a sale whose lots, if it is timed, fall due within about {@code lengthMillis}. */
  void openSale(boolean live, int lengthMillis) {
    String sale = "sale" + clients.newKey();
    SaleTerms.Builder terms =
        PlainSale.terms(sale, live)
            .setSoftCloseMs(world.pick(List.of(0L, 300L, 1000L)))
            .setDefaultLimit(LIMIT)
            .setTaxBps(2000);
    terms.addPremiumBuilder().setBps(2500);
    if (live && seals) {
      terms.setSealedBook(true);
      sealedSales.add(sale);
    }
    if (seals) {
      terms
          .addPlatforms(OtherPlatforms.MART)
          .addChargesBuilder()
          .addPlatforms(OtherPlatforms.MART.getCode())
          .setCode("online")
          .setTitle("Online fee")
          .setEveryLot(true)
          .addSources(BidSource.INTERNET)
          .setFlat(ONLINE_FEE);
    }
    firstLots.add(new Lot(sale, "1"));
    working++;
    demand(sale, Command.newBuilder().setPutSale(terms), _ -> stock(sale, live, lengthMillis));
  }

  /** Takes on a lot that re-offers another. */
  void adopt(Lot lot, boolean live) {
    lots.add(lot);
    if (live) {
      working++;
      call(List.of(lot));
    }
  }

  void reviseASale() {
    revisions.reviseOne();
  }

  void pauseASale(long millis) {
    if (sales.isEmpty()) {
      return;
    }
    String sale = world.pick(sales);
    Command.Builder resume = Command.newBuilder().setResume(Resume.getDefaultInstance());
    working++;
    demand(
        sale,
        Command.newBuilder().setPause(Pause.getDefaultInstance()),
        paused -> world.after(millis, () -> demand(sale, resume, resumed -> working--)));
  }

  /** As after a vouch. A sale that is still being set up may have been paused too. */
  void resumeAll() {
    for (Lot first : firstLots) {
      working++;
      var resume = Command.newBuilder().setResume(Resume.getDefaultInstance());
      clients.staff(first.sale(), resume, _ -> working--);
    }
  }

  private void stock(String sale, boolean live, int lengthMillis) {
    PutLots.Builder put = PutLots.newBuilder();
    List<Lot> made = new ArrayList<>();
    for (int i = world.between(2, 4); i > 0; i--) {
      Lot lot = new Lot(sale, String.valueOf(made.size() + 1));
      made.add(lot);
      put.addLotsBuilder()
          .setLot(lot.id())
          .setTitle(lot.toString())
          .setOpening(INCREMENT)
          .setQuantity(variesLots && world.chance(0.2) ? 2 : 0)
          .setClosingGroup(variesLots && !live && world.chance(0.5) ? "linked" : "")
          .setReserve(world.chance(0.3) ? 20 * INCREMENT : 0)
          .setEndsAt(live ? 0 : world.time() + world.between(1000, lengthMillis));
    }
    clients.list(
        sale,
        Command.newBuilder().setPutLots(put),
        result -> {
          if (result.getRefusal().getDetail().contains("ends_at")) {
            // It was held up until one of its closing times had passed.
            stock(sale, live, lengthMillis + 1000);
            return;
          }
          if (result.getRefusal().getCode().equals("sale_changed") && afterAVouch.getAsBoolean()) {
            stock(sale, live, lengthMillis);
            return;
          }
          requireAccepted(result);
          sales.add(sale);
          lots.addAll(made);
          revisions.stocked(sale, put.getLotsList());
          call(live ? made : List.of());
        });
  }

  /** Looks at the first lot, takes the clerk's next step, and so on until all are closed. */
  private void call(List<Lot> remaining) {
    if (remaining.isEmpty()) {
      working--;
      return;
    }
    Lot lot = remaining.getFirst();
    clients.query(
        Messages.query(Query.Kind.LOT, lot),
        result -> {
          requireAccepted(result);
          LotView view = result.getLot().getView();
          evidence.shown(view);
          if (Messages.isClosed(view.getStatus())) {
            call(remaining.subList(1, remaining.size()));
            return;
          }
          var step =
              Rostrum.newBuilder()
                  .setLot(lot.id())
                  .setVersion(view.getVersion())
                  .setAction(nextAction(view));
          // An opening places the bids again on a new lot, if their leader may no longer buy.
          int mayVoid = step.getAction() == Rostrum.Action.OPEN && view.getPrice() > 0 ? 1 : 0;
          evidence.countVoids(lot, mayVoid);
          // The answer may be a refusal, because a bid or a pause came first.
          clients.staff(
              lot.sale(),
              Command.newBuilder().setRostrum(step),
              answer -> {
                if (answer.hasLot() && !answer.getLot().getView().getLot().equals(lot.id())) {
                  onReplay.accept(lot, answer);
                } else {
                  evidence.countVoids(lot, -mayVoid);
                }
                world.after(world.spread(50, 1500), () -> call(remaining));
              });
        });
  }

  private Rostrum.Action nextAction(LotView view) {
    return switch (view.getStatus()) {
      case UPCOMING -> Rostrum.Action.OPEN;
      case HAMMERED -> world.chance(0.2) ? Rostrum.Action.REOPEN : Rostrum.Action.CONFIRM;
      default -> {
        if (world.chance(0.3)) {
          yield Rostrum.Action.FAIR_WARNING;
        }
        yield view.getPrice() > 0 && view.getReserveMet()
            ? Rostrum.Action.HAMMER
            : Rostrum.Action.PASS;
      }
    };
  }

  private void demand(String sale, Command.Builder command, Consumer<Result> done) {
    clients.staff(
        sale,
        command,
        result -> {
          requireAccepted(result);
          done.accept(result);
        });
  }

  static void requireAccepted(Result result) {
    Check.RECEIPT_KEPT.require(!result.hasRefusal(), () -> "staff were refused: " + result);
  }
}
