package gavel.storage;

import com.google.protobuf.ByteString;
import gavel.ports.Loop;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.wire.Topic;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.routing.Watcher;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The traffic of a {@link Rehearsal}: winning, losing and repeated bids, reads, and closes. */
final class RehearsalSale implements Watcher {
  private static final String NAME = "rehearsal";
  static final int BIDS = 15_000;
  private static final int AT_ONCE = 12;
  private static final int BIDDERS = 2000;
  private static final int CLOSING_LOTS = 2000;
  private static final Topic HOT = Topic.newBuilder().setSale(NAME).setLot("0").build();

  private final Loop loop;
  private final Router router;
  private final CompletableFuture<Integer> finished;
  private final SplittableRandom random = new SplittableRandom(0);
  private ByteString lastBid = ByteString.EMPTY;
  private int sent;
  private int answered;

  RehearsalSale(Loop loop, Router router, CompletableFuture<Integer> finished) {
    this.loop = loop;
    this.router = router;
    this.finished = finished;
  }

  void open() {
    var terms =
        SaleTerms.newBuilder()
            .setTitle(NAME)
            .setCurrency("GBP")
            .setRegistration(SaleTerms.Admission.OPEN)
            .setSoftCloseMs(5000)
            .addIncrements(SaleTerms.Increment.newBuilder().setStep(5));
    router.create(
        NAME,
        NAME,
        command(Actor.Role.ADMIN, "staff", "sale").setPutSale(terms).build().toByteString(),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            listLots();
          } else {
            loop.schedule(20_000_000, this::open);
          }
        });
  }

  private void listLots() {
    var lots = PutLots.newBuilder();
    long now = router.serverTime();
    for (int lot = 0; lot <= CLOSING_LOTS; lot++) {
      lots.addLots(
          LotSpec.newBuilder()
              .setLot(Integer.toString(lot))
              .setTitle(NAME)
              .setOpening(10)
              .setEndsAt(now + (lot == 0 ? 5500 : 600 + lot / 4)));
    }
    router.command(
        NAME,
        command(Actor.Role.ADMIN, "staff", "lots").setPutLots(lots).build().toByteString(),
        _ -> {
          router.watch(HOT, this);
          for (int i = 0; i < AT_ONCE; i++) {
            bid();
          }
        });
  }

  private void bid() {
    sent++;
    if (sent % 4 != 0) {
      var bid =
          Bid.newBuilder()
              .setLot(random.nextInt(50) == 0 ? Integer.toString(random.nextInt(20)) : HOT.getLot())
              .setAmount(10L * sent + random.nextInt(10, 100))
              .setKind(random.nextBoolean() ? BidKind.MAX : BidKind.EXACT);
      String bidder = "b" + random.nextInt(random.nextBoolean() ? BIDDERS : 3);
      lastBid = command(Actor.Role.BIDDER, bidder, "k" + sent).setBid(bid).build().toByteString();
    }
    if (sent % 20 == 0) {
      router.confirm(HOT, _ -> {});
    }
    router.command(
        NAME,
        lastBid,
        _ -> {
          if (++answered == BIDS) {
            finished.complete(answered);
          } else if (sent < BIDS) {
            // Spread out, so that batches stay as small and as many as in a real storm.
            loop.schedule(random.nextLong(300_000), this::bidIfAnyLeft);
          }
        });
  }

  private void bidIfAnyLeft() {
    if (sent < BIDS) {
      bid();
    }
  }

  private static Command.Builder command(Actor.Role role, String subject, String key) {
    return Command.newBuilder()
        .setActor(Actor.newBuilder().setHouse(NAME).setSubject(subject).setRole(role))
        .setSale(NAME)
        .setKey(key);
  }

  @Override
  public void updated(ByteString view) {}

  @Override
  public void stale() {}

  @Override
  public void fresh() {}
}
