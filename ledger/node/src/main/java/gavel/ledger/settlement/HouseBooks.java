package gavel.ledger.settlement;

import gavel.auction.AuctionMachine;
import gavel.ledger.replication.Owner;
import gavel.ports.Loop;
import gavel.protocol.auction.OwnerCommand.HouseReceiver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** The watch of each URL of a house that an owner calls, with charges or with marks. */
final class HouseBooks {
  private final AuctionMachine auction;
  private final Loop loop;
  private final LongSupplier wallTime;
  private final Map<HouseReceiver, BooksWatch> watches = new LinkedHashMap<>();

  HouseBooks(AuctionMachine auction, Loop loop, LongSupplier wallTime) {
    this.auction = auction;
    this.loop = loop;
    this.wallTime = wallTime;
  }

  BooksWatch at(String house, String url) {
    return watches.computeIfAbsent(
        HouseReceiver.newBuilder().setHouse(house).setUrl(url).build(),
        it -> new BooksWatch(auction.deliveryHolds(), loop, it, wallTime));
  }

  void logPositions(Owner owner) {
    for (BooksWatch watch : watches.values()) {
      if (watch.hasNews() && auction.features().watchesHousesBooks()) {
        owner.enqueue(watch.settled(List.of()), (_, _) -> {});
      }
    }
  }
}
