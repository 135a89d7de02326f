package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.PlatformIds;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CancelBid;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Random live sales with a sealed book, charges, a platform, either/or bids and the rostrum's aids
 * must go exactly as the twin's do.
 */
class SealedTwinTest {
  private static final String RELAYED = PlatformIds.ofPaddle("mart", 5001);
  private static final List<String> BIDDERS = List.of("A", "B", "C", "D", RELAYED);

  @Property(tries = 150, edgeCases = EdgeCasesMode.NONE, shrinking = ShrinkingMode.OFF)
  void theMachineAgreesWithItsTwin(@ForAll Random random) {
    new Evening(random).run();
  }

  private static final class Evening {
    private final Random random;
    private final Replicas replicas;
    private final Saleroom room;
    private final Twin twin = new Twin(10, 0, 400);

    /** The lots that have yet to close, in their order. */
    private final List<String> queue = new ArrayList<>();

    private final AidsTwin aids;
    private long fee;

    Evening(Random random) {
      this.random = random;
      replicas = new Replicas(random);
      room = replicas.room;
      aids = new AidsTwin(random, room, twin, this::sendTwice);
    }

    void run() {
      saveTerms();
      BIDDERS.forEach(this::admit);
      for (int step = 0; step < 150; step++) {
        if (queue.size() < 3) {
          catalogue();
        }
        String id = queue.get(random.nextInt(queue.size()));
        String bidder = BIDDERS.get(random.nextInt(BIDDERS.size()));
        switch (random.nextInt(16)) {
          case 0 -> callNext();
          case 1 -> strike(id);
          case 2, 3 -> cancel(id, bidder);
          case 4 -> admit(bidder);
          case 7 -> endEitherOr(random.nextBoolean() ? bidder : "A");
          case 6 -> saveTerms();
          case 5 -> {
            room.now += 3_000;
            replicas.apply(List.of(OwnerCommands.takeOver(false)));
          }
          default -> bid(id, bidder);
        }
        aids.takeAStep(queue, bidder);
        queue.forEach(this::compare);
        aids.compare(queue);
        assertThat(
                room.ask(query(Query.Kind.REGISTRATION).setBidder(bidder))
                    .getRegistration()
                    .getCommitted())
            .isEqualTo(twin.committed(bidder, null));
      }
      replicas.assertSameBytes();
    }

    private void saveTerms() {
      fee = random.nextInt(20);
      var terms =
          terms()
              .setKind(SaleTerms.Kind.LIVE)
              .setSealedBook(true)
              .setDefaultLimit(400)
              .setTaxBps(2_000);
      terms.addIncrementsBuilder().setStep(10);
      terms
          .addPlatformsBuilder()
          .setCode("mart")
          .setTitle("Mart")
          .setFirstPaddle(5000)
          .setLastPaddle(5999);
      terms
          .addChargesBuilder()
          .setCode("least")
          .setTitle("Premium")
          .setEveryLot(true)
          .setReplacesPremium(true)
          .setMinimum(9)
          .addTiersBuilder()
          .setBps(1_500);
      terms
          .addChargesBuilder()
          .setCode("royalty")
          .setTitle("Royalty")
          .setThreshold(100)
          .setCap(7)
          .addTiersBuilder()
          .setBps(400);
      terms
          .addChargesBuilder()
          .setCode("online")
          .setTitle("Online")
          .setEveryLot(true)
          .addSources(BidSource.INTERNET)
          .addPlatforms("mart")
          .setFlat(fee)
          .setTaxBps(2_000);
      terms.addBuyerClassesBuilder().setCode("trade").addExemptFrom("tax").addExemptFrom("online");
      room.now++;
      accepted(replicas.send(room.staff().setPutSale(terms)));
      room.now++;
    }

    private Twin.Item item(String id) {
      return Objects.requireNonNull(twin.lots.get(id));
    }

    private void catalogue() {
      String id = "" + (twin.lots.size() + 1);
      var spec = lot(id).clearEndsAt().setOpening(30).setReserve(random.nextInt(3) * 75L);
      if (random.nextBoolean()) {
        spec.addCharges("royalty");
      }
      accepted(replicas.send(room.staff().setPutLots(PutLots.newBuilder().addLots(spec))));
      twin.add(id, spec.getOpening(), spec.getReserve(), Long.MAX_VALUE, "nobody");
      item(id).sealed = true;
      item(id).royalty = spec.getChargesCount() > 0;
      queue.add(id);
    }

    private void admit(String bidder) {
      Twin.Person person = twin.person(bidder);
      long limit = twin.committed(bidder, null) + random.nextInt(500);
      person.approved = random.nextInt(5) > 0;
      person.limit = limit;
      person.trade = random.nextInt(3) == 0;
      var status = person.approved ? RegistrationStatus.APPROVED : RegistrationStatus.DECLINED;
      accepted(
          replicas.send(
              room.staff()
                  .setPutBidder(
                      BidderSpec.newBuilder()
                          .setBidder(bidder)
                          .setLimit(limit)
                          .setBuyerClass(person.trade ? "trade" : "")
                          .setStatus(status))));
    }

    private void bid(String id, String bidder) {
      long amount = 20 + 20L * random.nextInt(14);
      Command.Builder command =
          random.nextBoolean()
              ? room.bid(bidder, id, amount, BidKind.MAX)
              : room.staff()
                  .setClientBid(
                      ClientBid.newBuilder()
                          .setLot(id)
                          .setBidder(bidder)
                          .setAmount(amount)
                          .setKind(BidKind.MAX));
      boolean relayed = bidder.equals(RELAYED);
      boolean instructed = command.hasClientBid() && !relayed;
      boolean plusOne = instructed && random.nextBoolean();
      if (relayed) {
        command
            .setActor(
                Saleroom.actor("platform:mart", Actor.Role.ANONYMOUS).toBuilder()
                    .setPlatform("mart"))
            .setClientBid(
                ClientBid.newBuilder()
                    .setLot(id)
                    .setPaddle(5001)
                    .setAmount(amount)
                    .setKind(BidKind.MAX));
      } else if (instructed) {
        command
            .getClientBidBuilder()
            .setPlusOne(plusOne)
            .setEitherOr(random.nextBoolean() ? "g" : "");
      }
      Set<String> group = twin.person(bidder).eitherOr;
      if (!command.getClientBid().getEitherOr().isEmpty()
          && group.add(Twin.number(id))
          && item(id).leader.equals(bidder)
          && twin.hasAnother(item(id), bidder)) {
        group.remove(Twin.number(id));
        assertThat(code(sendTwice(command))).isEqualTo("either_or");
        return;
      }
      twin.basis =
          new Twin.Basis(!instructed, twin.person(bidder).trade, fee, plusOne ? amount : 0);
      Twin.Item lot = item(id);
      String due =
          lot.sealed
              ? twin.hold(lot, bidder, amount)
              : twin.bid(lot, bidder, amount, false, command.hasClientBid(), room.now);
      Result result = sendTwice(command);
      String standing = result.getReceipt().getLeading() ? "leading" : "outbid";
      String receipt = result.getReceipt().getPrice() == 0 ? "held" : standing;
      assertThat(result.hasRefusal() ? code(result) : receipt).isEqualTo(due);
    }

    private void endEitherOr(String bidder) {
      Set<String> group = twin.person(bidder).eitherOr;
      Result result =
          sendTwice(
              room.staff().setEndEitherOr(EndEitherOr.newBuilder().setBidder(bidder).setName("g")));
      assertThat(code(result)).isEqualTo(group.isEmpty() ? "no_such_group" : "");
      queue.stream()
          .filter(id -> group.contains(Twin.number(id)))
          .forEach(id -> item(id).held.remove(bidder));
      group.clear();
    }

    /** Only a lot that the platform won changes hands, once, and for the same total. */
    private void nameBuyer(String id, Twin.Item lot) {
      Amounts before = room.settlement(id).getAmounts();
      var results = PlatformResults.newBuilder().setPlatform("mart");
      results.addRowsBuilder().setLot(Twin.number(id)).setHammer(lot.hammer).setBuyer("x");
      if (lot.buyer.equals(RELAYED)) {
        twin.adjust(lot, PlatformIds.ofBuyer("mart", "x"), lot.hammer);
      }
      for (int i = 0; i < 2; i++) {
        accepted(sendTwice(room.staff().setPlatformResults(results)));
      }
      assertThat(room.settlement(id))
          .extracting(it -> it.getBuyer(), it -> it.getAmounts(), it -> it.getAdjustmentsCount())
          .containsExactly(lot.buyer, before, lot.buyer.startsWith("platform") ? 1 : 0);
    }

    private void cancel(String id, String bidder) {
      long amount = random.nextInt(4) == 0 ? 100 : item(id).held.getOrDefault(bidder, 100L);
      var cancel = CancelBid.newBuilder().setLot(id).setAmount(amount);
      Result result =
          sendTwice(
              random.nextBoolean()
                  ? room.bidder(bidder).setCancelBid(cancel)
                  : room.staff().setCancelClientBid(cancel.setBidder(bidder)));
      assertThat(code(result))
          .isEqualTo(item(id).held.remove(bidder, amount) ? "" : "no_sealed_bid");
    }

    private void strike(String id) {
      List<Event> bids =
          room
              .ask(query(Query.Kind.BIDS).setLot(id))
              .getHistory()
              .getEventsList()
              .reversed()
              .stream()
              .filter(move -> !move.hasStep())
              .toList();
      int struck = random.nextInt(bids.size() + 1);
      var reoffer = Reoffer.newBuilder().setLot(id).setCarryBids(true);
      if (struck < bids.size()) {
        reoffer.addStrike(bids.get(struck).getSequence());
      }
      accepted(sendTwice(room.staff().setReoffer(reoffer)));
      twin.carry(id, struck, room.now);
      queue.set(queue.indexOf(id), id + "-R");
    }

    private void callNext() {
      String id = queue.getFirst();
      Twin.Item lot = item(id);
      if (lot.sealed) {
        act(id, Action.OPEN);
        twin.unseal(lot);
        return;
      }
      twin.close(lot);
      (lot.buyer.isEmpty() ? List.of(Action.PASS) : List.of(Action.HAMMER, Action.CONFIRM))
          .forEach(action -> act(id, action));
      assertThat(room.settlement(id).getBuyer()).isEqualTo(lot.buyer);
      assertThat(room.settlement(id).getAmounts().getHammer()).isEqualTo(lot.hammer);
      assertThat(room.settlement(id).getAmounts().getTotal())
          .isEqualTo(lot.buyer.isEmpty() ? 0 : twin.total(lot, fee));
      nameBuyer(id, lot);
      queue.removeFirst();
    }

    private void act(String id, Action action) {
      accepted(
          sendTwice(
              room.staff()
                  .setRostrum(
                      Rostrum.newBuilder()
                          .setLot(id)
                          .setAction(action)
                          .setVersion(room.view(id).getVersion()))));
    }

    private Result sendTwice(Command.Builder command) {
      Result first = replicas.send(command);
      assertThat(replicas.send(command)).isEqualTo(first);
      return first;
    }

    private void compare(String id) {
      Twin.Item lot = item(id);
      LotView view = room.view(id);
      assertThat(view)
          .extracting(LotView::getStatus, LotView::getPrice, LotView::getLeader, LotView::getBids)
          .containsExactly(
              lot.sealed ? LotStatus.UPCOMING : LotStatus.OPEN, lot.price, lot.leader, lot.bids);
      assertThat(!lot.sealed || view.getVersion() == 1).isTrue();
      var book = room.ask(query(Query.Kind.BOOK).setLot(id).setSealedBids(true)).getHistory();
      assertThat(book.getEventsList().stream().map(it -> Map.entry(it.getBidder(), it.getAmount())))
          .containsExactlyElementsOf(
              lot.held.entrySet().stream()
                  .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                  .toList());
    }
  }
}
