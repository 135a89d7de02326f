package gavel.simulator;

import gavel.protocol.PlatformIds;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A platform that relays bids under its paddles, and sends its results again and again. */
final class OtherPlatforms {
  static final OtherPlatform MART =
      OtherPlatform.newBuilder()
          .setCode("mart")
          .setTitle("Mart")
          .setFirstPaddle(5)
          .setLastPaddle(7)
          .build();
  static final Actor KEY =
      Messages.actor(PlatformIds.ofKey("mart"), Actor.Role.ANONYMOUS).toBuilder()
          .setPlatform("mart")
          .build();
  static final String BUYER = PlatformIds.ofBuyer("mart", "ada");

  private record Relayed(Lot lot, String key, Result answer) {}

  private record Named(Lot lot, String key, long hammer) {}

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;
  private final List<Relayed> relayed = new ArrayList<>();
  private final List<Named> named = new ArrayList<>();
  private final List<String> purchases = new ArrayList<>();

  OtherPlatforms(World world, Clients clients, Evidence evidence, Staff staff) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
  }

  void bidOrReport() {
    Lot lot = staff.lots().isEmpty() ? null : world.pick(staff.lots());
    LotView view = lot == null ? null : evidence.newestView(lot);
    if (lot == null || view == null) {
      return;
    }
    var command = Command.newBuilder().setActor(KEY).setSale(lot.sale()).setKey(clients.newKey());
    if (view.getStatus() == LotStatus.SOLD) {
      var results = command.getPlatformResultsBuilder().setPlatform(MART.getCode());
      long hammer = view.getPrice() * Math.max(1, view.getQuantity());
      results.addRowsBuilder().setLot(lot.id()).setBuyer("ada").setHammer(hammer);
      clients.insist(
          command.build(),
          answer -> {
            if (answer.getPlaced().getAccepted() > answer.getPlaced().getUnchanged()) {
              named.add(new Named(lot, command.getKey(), hammer));
            }
          });
      return;
    }
    command
        .getClientBidBuilder()
        .setLot(lot.id())
        .setKind(world.chance(0.5) ? BidKind.MAX : BidKind.EXACT)
        .setPaddle(world.between(MART.getFirstPaddle(), MART.getLastPaddle()))
        .setAmount(view.getAsk() + (long) Staff.INCREMENT * world.between(0, 10));
    clients.insist(
        command.build(), answer -> relayed.add(new Relayed(lot, command.getKey(), answer)));
  }

  void check(Map<Lot, List<Event>> histories) {
    for (Relayed bid : relayed) {
      List<Event> events =
          Objects.requireNonNull(histories.get(bid.lot())).stream()
              .filter(it -> it.getKey().equals(bid.key()))
              .toList();
      // A sale that began as a draft lists no platform.
      Check.RECEIPT_KEPT.require(
          !bid.lot().sale().startsWith("draft")
              ? events.size() == 1
                  && Audit.matches(events.getFirst(), bid.answer())
                  && events.getFirst().getPlatform().equals(MART.getCode())
              : events.isEmpty() && bid.answer().getRefusal().getCode().equals("forbidden"),
          () -> bid + ", but the history has " + events);
    }
    List<Lot> adjusted = new ArrayList<>();
    histories.forEach(
        (lot, events) ->
            events.stream()
                .filter(it -> it.getBidder().equals(BUYER))
                .forEach(_ -> adjusted.add(lot)));
    Check.ONE_SETTLEMENT.require(
        adjusted.size() == named.size() && Set.copyOf(adjusted).size() == adjusted.size(),
        () -> "a platform named the buyers of " + named + ", but the histories have " + adjusted);
    for (Named row : named) {
      Lot bought =
          adjusted.stream()
              .filter(it -> offers(it, row.lot()))
              .filter(
                  it ->
                      Objects.requireNonNull(histories.get(it)).stream()
                          .anyMatch(event -> event.getKey().equals(row.key())))
              .findFirst()
              .orElse(null);
      Check.ONE_SETTLEMENT.require(bought != null, () -> row + " is in no history of that lot");
      purchases.add(purchase(row.lot().sale(), Objects.requireNonNull(bought).id(), row.hammer()));
    }
  }

  /** A platform knows a lot by its number, so a row must go to the last offering at that time. */
  static void checkOfferings(List<FeedEvent> log) {
    Set<String> offered = new HashSet<>();
    for (FeedEvent entry : log) {
      offered.add(entry.getLot());
      Check.ONE_SETTLEMENT.require(
          !entry.getEvent().getBidder().equals(BUYER) || !offered.contains(entry.getLot() + "-R"),
          () -> "the lot had been offered again before " + entry);
    }
  }

  private static boolean offers(Lot later, Lot lot) {
    return later.sale().equals(lot.sale()) && (later.id() + "-R").startsWith(lot.id() + "-R");
  }

  /** The books must have each of those adjustments once, at the price that the platform gave. */
  void check(Receiver receiver) {
    List<String> told = purchases.stream().sorted().toList();
    List<String> booked =
        receiver.export().stream()
            .filter(it -> it.getBuyer().equals(BUYER))
            .map(it -> purchase(it.getSale(), it.getLot(), it.getHammer()))
            .sorted()
            .toList();
    Check.ONE_SETTLEMENT.require(
        told.equals(booked),
        () -> "a platform named the buyers of " + told + ", but the books have " + booked);
    for (Settlement naming : receiver.export()) {
      if (naming.getBuyer().equals(BUYER)) {
        Check.ONE_SETTLEMENT.require(
            receiver.export().stream()
                .filter(it -> it.getId().equals(naming.getAdjusts()))
                .anyMatch(it -> it.getTotal() == naming.getTotal()),
            () -> "naming a buyer changed the total: " + naming);
      }
    }
  }

  private static String purchase(String sale, String lot, long hammer) {
    return sale + "/" + lot + " at " + hammer;
  }
}
