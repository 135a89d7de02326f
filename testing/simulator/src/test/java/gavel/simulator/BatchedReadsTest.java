package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broadcaster's pages read their own bids together. */
class BatchedReadsTest extends ClosingLot {
  /** More than a short read gives. */
  private static final int LOTS = 60;

  BatchedReadsTest() {
    super(Scenario.calm(3));
    open(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachGetsTheirOwnWholeList(boolean ownerDies) {
    Gateway broadcaster = cluster.gateways.get(cluster.addBroadcaster("broadcaster"));
    broadcaster.watch(LOT);
    var lots = Command.newBuilder();
    for (int i = 0; i < LOTS; i++) {
      lots.getPutLotsBuilder()
          .addLotsBuilder()
          .setLot("x" + i)
          .setTitle("Jug")
          .setOpening(100)
          .setEndsAt(end);
    }
    clients.staff(LOT.sale(), lots, _ -> {});
    world.run(1000);
    IntStream.range(0, LOTS).forEach(i -> bid("many", "x" + i));
    bid("one", LOT.id());
    world.run(1000);

    Map<String, Integer> bids = new HashMap<>();
    broadcaster.tell(
        router -> {
          for (String bidder : List.of("first", "one", "many", "none")) {
            router.query(LOT.sale(), myBids(bidder), outcome -> bids.put(bidder, count(outcome)));
          }
        });
    world.run(50);
    assertThat(bids).containsOnlyKeys("first");
    if (ownerDies) {
      owner().stop(true);
    }
    world.run(2000);

    assertThat(bids).isEqualTo(Map.of("first", 0, "one", 1, "many", LOTS, "none", 0));
  }

  private void bid(String bidder, String lot) {
    var bid = command(lot, 100).toBuilder().setActor(Messages.actor(bidder, Actor.Role.BIDDER));
    clients.insist(bid.build(), _ -> {});
  }

  private static ByteString myBids(String bidder) {
    var query = Query.newBuilder().setKind(Query.Kind.MY_BIDS).setSale(LOT.sale()).setLimit(1000);
    return query.setActor(Messages.actor(bidder, Actor.Role.BIDDER)).build().toByteString();
  }

  private static int count(Outcome<ByteString> outcome) {
    ByteString answer = ((Outcome.Done<ByteString>) outcome).value();
    return Messages.parse(Result.parser(), answer).getMyBids().getBidsCount();
  }
}
