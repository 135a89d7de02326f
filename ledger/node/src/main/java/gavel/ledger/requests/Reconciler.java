package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.settlement.SettlementCommands;
import gavel.auction.state.RetiredSale;
import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.replication.Replicas;
import gavel.ledger.restore.BookingRemarks;
import gavel.ledger.settlement.HandOver;
import gavel.ledger.settlement.Marks;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Logs the bookings that an operator gives a shard's owner after a vouch, or a resend. */
public final class Reconciler {
  /** Missing packs are awaited for 2 s, after which the command asks again. */
  private static final int PACK_LOOKS = 20;

  private static final long PACK_LOOK_NANOS = 100_000_000;

  private final AuctionMachine auction;
  private final Reconcile request;
  private final Consumer<Answer> reply;
  private final Answer.Builder answer = Answer.newBuilder();
  private int unanswered;

  private Reconciler(AuctionMachine auction, Reconcile request, Consumer<Answer> reply) {
    this.auction = auction;
    this.request = request;
    this.reply = reply;
  }

  public static void serve(Loop loop, Replicas replicas, Link link, Control control) {
    Reconcile request = control.getAsk().getReconcile();
    Control.Builder back = Control.newBuilder().setId(control.getId());
    Consumer<Answer> reply =
        answer -> link.send(Message.newBuilder().setControl(back.setAnswer(answer)).build());
    AuctionOwner owner = AuctionOwner.of(replicas.get(request.getShard()));
    if (owner == null) {
      reply.accept(unavailable(request, "has no owner"));
      return;
    }
    AuctionMachine auction = owner.auction();
    if (request.hasResending()) {
      var to =
          OwnerCommand.HouseReceiver.newBuilder()
              .setHouse(request.getResendHouse())
              .setSince(request.getResendSince())
              .build();
      owner.enqueue(
          to.getHouse().isEmpty()
              ? SettlementCommands.resending(
                  request.getResending(), HandOver.marksMade(auction.houses().all()))
              : SettlementCommands.resendingTo(to, request.getResending()),
          (status, _) ->
              reply.accept(
                  status == Status.OK
                      ? Answer.getDefaultInstance()
                      : unavailable(request, "changed its owner")));
    } else if (!request.getResend().isEmpty()) {
      owner.enqueue(OwnerCommands.overruleFully(), (_, _) -> {});
      owner.enqueue(
          OwnerCommands.resend(
              OwnerCommand.Resend.newBuilder()
                  .setSale(request.getResend())
                  .setAfter(request.getAfter())
                  .setIncludeDoubtful(
                      request.getResendDoubtful()
                          && auction.houses().hasDoubtfulLots(request.getResendHouse()))
                  .setHouse(request.getResendHouse())
                  .setSince(request.getResendSince())),
          (status, result) ->
              reply.accept(
                  status == Status.OK
                      ? resent(request, BookingRemarks.parse(result))
                      : unavailable(request, "changed its owner")));
    } else if (!owner.settler().knowsOfHandOvers(request)) {
      reply.accept(unavailable(request, "has yet to hear of a house's accounts system"));
    } else {
      new Reconciler(auction, request, reply).awaitPacks(owner, loop, PACK_LOOKS);
    }
  }

  /** Its remarks are the lots that were left out. */
  private static Answer resent(Reconcile request, Result result) {
    if (result.toByteString().equals(RetiredSale.NO_ROOM)) {
      return awaitsRoom(request, request.getResend());
    }
    if (result.hasRefusal()) {
      return lacksPacks(request, request.getResend());
    }
    LotPage step = result.getLots();
    return Answer.newBuilder()
        .setNext(step.getNext())
        .addAllRemarks(step.getDoubtfulList())
        .build();
  }

  /** A sale that cannot be compared would be revived, and so would all of a cold past. */
  private void awaitPacks(AuctionOwner owner, Loop loop, int looks) {
    List<Settlement> waiting =
        request.getBookingsList().stream().filter(auction::lacksPackFor).toList();
    if (waiting.isEmpty()) {
      reviveAndLog(owner);
    } else if (looks == 0) {
      reply.accept(lacksPacks(request, waiting.getFirst().getSale()));
    } else {
      loop.schedule(
          PACK_LOOK_NANOS,
          () -> {
            if (owner.proposer().leads()) {
              awaitPacks(owner, loop, looks - 1);
            } else {
              reply.accept(unavailable(request, "changed its owner"));
            }
          });
    }
  }

  /** Otherwise a booking would wait for its sale, and the end of the hold would pass it. */
  private void reviveAndLog(AuctionOwner owner) {
    List<String> retired =
        request.getBookingsList().stream()
            .filter(booking -> auction.needsRevival(inShardsFormat(booking)))
            .map(Settlement::getSale)
            .distinct()
            .toList();
    reviveInTurn(owner, new ArrayDeque<>(retired));
  }

  private void reviveInTurn(AuctionOwner owner, Queue<String> sales) {
    String sale = sales.poll();
    if (sale == null) {
      finishStepsAndLog(owner);
      return;
    }
    owner
        .revivals()
        .revive(
            sale,
            end -> {
              switch (end) {
                case REVIVED -> reviveInTurn(owner, sales);
                case UNAVAILABLE -> reply.accept(lacksPacks(request, sale));
                case NO_ROOM -> reply.accept(awaitsRoom(request, sale));
              }
            });
  }

  private void finishStepsAndLog(AuctionOwner owner) {
    Optional<String> busy =
        request.getBookingsList().stream()
            .map(Settlement::getSale)
            .distinct()
            .filter(auction::hasStepsLeft)
            .findFirst();
    if (busy.isEmpty()) {
      log(owner);
      return;
    }
    owner.enqueue(
        OwnerCommands.carryOn(busy.get()),
        (status, _) -> {
          if (status == Status.OK) {
            finishStepsAndLog(owner);
          } else {
            reply.accept(unavailable(request, "changed its owner"));
          }
        });
  }

  private void log(AuctionOwner owner) {
    List<Settlement> bookings = request.getBookingsList();
    owner.enqueue(OwnerCommands.overruleFully(), (_, _) -> {});
    List<ByteString> commands = new ArrayList<>();
    bookings.forEach(booking -> commands.add(auction.commandFor(inShardsFormat(booking))));
    commands.add(OwnerCommands.reconciled(request.getSale()));
    commands.add(booksGivenOrRead(owner));
    BooksGiven hold = auction.heldHouses();
    if (hold.getHousesCount() > 0 && request.getEpoch() > 0) {
      List<String> shown = new ArrayList<>(hold.getHousesList());
      if (request.hasToConfirm()) {
        shown.removeAll(unshown(owner, hold));
      }
      commands.add(OwnerCommands.releaseHouses(hold, request.getEpoch(), shown));
    }
    if (request.getReceiverDrained()) {
      commands.add(SettlementCommands.fenceShown(auction.deliveryHolds().lastDoubt()));
    }
    unanswered = commands.size();
    for (int i = 0; i < commands.size(); i++) {
      Optional<Settlement> booking =
          i < bookings.size() ? Optional.of(bookings.get(i)) : Optional.empty();
      owner.enqueue(commands.get(i), (status, result) -> applied(owner, booking, status, result));
    }
  }

  private Settlement inShardsFormat(Settlement booking) {
    var known = booking.toBuilder();
    if (!auction.features().keepsFormerAddresses()) {
      known.clearAddressGivenAt();
    }
    return (auction.houses().isOpen() ? known : known.clearBookedByHouse()).build();
  }

  private ByteString booksGivenOrRead(AuctionOwner owner) {
    if (!request.hasToConfirm()) {
      return OwnerCommands.booksRead(request.getEpoch());
    }
    List<Settlement> marks = request.getMarksList();
    BooksGiven.Builder given =
        request.getToConfirm().toBuilder()
            .clearIncomplete()
            .clearIncompleteHouses()
            .setEpoch(request.getEpoch());
    // No export has the marks of a recovery that the shard has yet to hear of.
    BooksGiven recovery = Objects.requireNonNullElse(auction.unconfirmedBooks(), given.build());
    Set<String> unshown = unshown(owner, recovery);
    if (request.getToConfirm().getIncomplete()
        || marks.contains(Marks.of(recovery, request.getShard()))) {
      BooksGiven read =
          recovery.toBuilder().setEpoch(Math.min(recovery.getEpoch(), request.getEpoch())).build();
      return OwnerCommands.booksRead(
          auction.deliveryHolds().forHouses(read), unshown, auction.format());
    }
    // With no such house yet, one whose own receiver is heard of later must still show its books.
    Set<String> houses = owner.settler().unshownHouses(recovery, Reconcile.getDefaultInstance());
    given.addAllHouses(houses).setHousesShown(unshown.isEmpty() && !houses.isEmpty());
    return OwnerCommands.booksGiven(given.build());
  }

  private Set<String> unshown(AuctionOwner owner, BooksGiven recovery) {
    Set<String> houses = new TreeSet<>(owner.settler().unshownHouses(recovery, request));
    request.getToConfirm().getIncompleteHousesList().forEach(houses::remove);
    return houses;
  }

  private void applied(
      AuctionOwner owner, Optional<Settlement> booking, Status status, ByteString result) {
    if (status == Status.OK) {
      booking.flatMap(it -> BookingRemarks.of(it, result)).ifPresent(answer::addRemarks);
    } else {
      answer.mergeFrom(unavailable(request, "changed its owner"));
    }
    if (--unanswered == 0) {
      owner.settler().reconciled();
      reply.accept(answer.setSettledLots(auction.settledLots(request.getSale())).build());
    }
  }

  private static Answer lacksPacks(Reconcile request, String sale) {
    return unavailable(
        request, "has yet to copy the past sale %s; try again once it has".formatted(sale));
  }

  private static Answer awaitsRoom(Reconcile request, String sale) {
    String why =
        "has no room for the past sale %s until others have been packed and have left the disks"
            .formatted(sale);
    return unavailable(request, why).toBuilder().setAwaitsRoom(true).build();
  }

  private static Answer unavailable(Reconcile request, String why) {
    return unavailable(request.getShard(), why);
  }

  static Answer unavailable(int shard, String why) {
    return Answer.newBuilder()
        .setStatus(Answer.Status.UNAVAILABLE)
        .setDetail("shard " + shard + " " + why)
        .build();
  }
}
