package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EitherOr;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.Withdraw;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Whatever happens in a timed sale, no client has too many lots, and no bid waits without cause.
 */
class EitherOrPropertyTest {
  private static final List<String> CLIENTS = List.of("A", "B", "C");
  private static final int LOTS = 6;

  @Property(tries = 120, edgeCases = EdgeCasesMode.NONE, shrinking = ShrinkingMode.OFF)
  void nobodyBuysMoreThanTheyAskedFor(@ForAll Random random) {
    new Evening(random).run();
  }

  private static final class Evening {
    private final Random random;
    private final Replicas replicas;
    private final Saleroom room;

    Evening(Random random) {
      this.random = random;
      replicas = new Replicas(random);
      room = replicas.room;
    }

    void run() {
      var terms = terms().setSoftCloseMs(random.nextInt(2) * 2_000L);
      terms.addIncrementsBuilder().setStep(pounds(50));
      terms
          .addPlatformsBuilder()
          .setCode("mart")
          .setTitle("Mart")
          .setFirstPaddle(50)
          .setLastPaddle(59);
      accepted(replicas.send(room.staff().setPutSale(terms)));
      for (int n = 1; n <= LOTS; n++) {
        var spec =
            lot("" + n)
                .setEndsAt(room.now + 20_000 + random.nextInt(2) * 5_000L)
                .setClosingGroup(n % 2 == 0 ? "pair" : "")
                .setReserve(pounds(200) * random.nextInt(2));
        accepted(replicas.send(room.staff().setPutLot(spec)));
      }
      CLIENTS.forEach(
          id ->
              accepted(
                  replicas.send(room.staff().setPutBidder(BidderSpec.newBuilder().setBidder(id)))));
      for (int step = 0; step < 120; step++) {
        room.now += random.nextInt(500);
        replicas.apply(IntStream.range(0, 1 + random.nextInt(3)).mapToObj(_ -> next()).toList());
        replicas.apply(List.of(OwnerCommands.closeDue(100)));
        if (!room.machine.isStriking(Saleroom.SALE)) {
          CLIENTS.forEach(this::check);
        }
      }
      replicas.assertSameBytes();
    }

    private ByteString next() {
      String lot = last("" + (1 + random.nextInt(LOTS))).getLot();
      String client = CLIENTS.get(random.nextInt(CLIENTS.size()));
      long amount = pounds(100 + 50L * random.nextInt(12));
      var bid = ClientBid.newBuilder().setLot(lot).setAmount(amount).setKind(BidKind.MAX);
      Command.Builder command = room.staff();
      switch (random.nextInt(24)) {
        case 0 -> {
          return OwnerCommands.takeOver(false);
        }
        case 1, 2, 3 -> command.setReoffer(reoffer(lot));
        case 4 -> command.setWithdraw(Withdraw.newBuilder().setLot(lot));
        case 5 -> command.setPause(Pause.getDefaultInstance());
        case 6, 7, 8 -> command.setResume(Resume.getDefaultInstance());
        case 9 ->
            command.setAdjust(
                random.nextBoolean()
                    ? Adjust.newBuilder().setLot(lot).setCancel(true)
                    : Adjust.newBuilder().setLot(lot).setBidder(client).setHammer(amount));
        case 10 ->
            command.setPutBidder(BidderSpec.newBuilder().setBidder(client).setLimit(3 * amount));
        case 11 ->
            command.setEndEitherOr(EndEitherOr.newBuilder().setBidder(client).setName("two"));
        case 12, 13 -> command = room.bid(client, lot, amount, BidKind.MAX);
        case 14, 15 ->
            command
                .setClientBid(bid.setPaddle(50 + random.nextInt(2)))
                .getActorBuilder()
                .setRole(Actor.Role.ANONYMOUS)
                .setPlatform("mart");
        case 16, 17 ->
            command
                .getClientBidsBuilder()
                .addBids(instruct(bid, client))
                .addBids(bid.setLot("" + (1 + random.nextInt(LOTS))));
        default -> command.setClientBid(instruct(bid, client));
      }
      return command.build().toByteString();
    }

    private ClientBid.Builder instruct(ClientBid.Builder bid, String client) {
      int buy = random.nextInt(4) == 0 ? 2 : 1;
      return bid.setBidder(client)
          .setPlusOne(random.nextBoolean())
          .setEitherOr(buy == 1 ? "one" : "two")
          .setBuy(buy);
    }

    /** Short steps let other bids arrive while it is half done. */
    private Reoffer.Builder reoffer(String lot) {
      var reoffer =
          Reoffer.newBuilder()
              .setLot(lot)
              .setCarryBids(random.nextInt(5) > 0)
              .setBidsAStep(random.nextBoolean() ? 1 : 100);
      List<Event> bids = room.ask(query(Query.Kind.BIDS).setLot(lot)).getHistory().getEventsList();
      if (reoffer.getCarryBids() && !bids.isEmpty()) {
        long sequence = bids.get(random.nextInt(bids.size())).getSequence();
        if (random.nextBoolean()) {
          reoffer.addStrike(sequence);
        } else {
          reoffer
              .addPaddlesBuilder()
              .setSequence(sequence)
              .setPaddle(random.nextInt(5) == 0 ? 55 : 1 + random.nextInt(CLIENTS.size()));
        }
      }
      return reoffer;
    }

    private LotView last(String id) {
      LotView view = room.view(id);
      return view.getReofferedAs().isEmpty() ? view : last(view.getReofferedAs());
    }

    private boolean has(String client, LotView lot) {
      return client.equals(
          lot.getStatus() == LotStatus.OPEN
              ? lot.getLeader()
              : room.settlement(lot.getLot()).getBuyer());
    }

    private void check(String client) {
      for (EitherOr group :
          room.ask(query(Query.Kind.REGISTRATION).setBidder(client))
              .getRegistration()
              .getEitherOrsList()) {
        List<LotView> lots = group.getLotsList().stream().map(this::last).toList();
        long held = lots.stream().filter(lot -> has(client, lot)).count();
        assertThat(held).isLessThanOrEqualTo(group.getBuy());
        for (LotView lot : lots) {
          if (held < group.getBuy()
              && lot.getStatus() == LotStatus.OPEN
              && lot.getPausedAt() == 0
              && lot.getEndsAt() > room.now) {
            var book = room.ask(query(Query.Kind.BOOK).setLot(lot.getLot()).setSealedBids(true));
            assertThat(book.getHistory().getEventsList())
                .noneMatch(it -> it.getBidder().equals(client));
          }
        }
      }
    }
  }
}
