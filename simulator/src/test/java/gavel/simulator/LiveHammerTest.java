package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Promise 7 in a live sale, where the lot's end is when the clerk, on gateway 0, hammers it. */
class LiveHammerTest extends ClosingLot {
  private final List<Result> answers = new ArrayList<>();
  private long answeredAt;

  LiveHammerTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void putALotWithOneBidOnTheBlock() {
    world.run(5000);
    var terms = terms().setKind(SaleTerms.Kind.LIVE);
    var lot = Command.newBuilder();
    lot.getPutLotBuilder().setLot(LOT.id()).setTitle("Vase").setOpening(100);
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutSale(terms),
        _ -> clients.staff(LOT.sale(), lot, _ -> cluster.gateways.forEach(g -> g.watch(LOT))));
    world.run(2000);
    end = world.time() + 15_000;
    act(command(Rostrum.Action.OPEN));
    bidAt(-14_000, 1);
    world.run(3000);
    answers.clear();
  }

  @Test
  void aHealthyHammerWaitsOnlyForARoundTrip() {
    hammerAtTheEnd();
    assertThat(answers).singleElement().matches(Result::hasLot);
    assertThat(answeredAt - end).isLessThan(50);
  }

  @Test
  void aHammerDoesNotOvertakeABidOnALinkThatBlinks() {
    cut(cluster.gateways.subList(1, 2), List.of(owner().name), -600, 300);
    assertTheBidComesFirst(bidAt(-550, 1));
  }

  @Test
  void aHammerWaitsForALostGatewaysBidderToMove() {
    at(-300, () -> cluster.gateways.remove(1).process.kill(false));
    assertTheBidComesFirst(bidAt(2000, 0));
  }

  @Test
  void aHammerWaitsForTheRetryOfABidThatWasTurnedAway() {
    at(
        -3000,
        () ->
            addLane(
                mark -> {
                  long since = world.time() - (end - 500);
                  if (since >= 0) {
                    mark.getShardsBuilderList()
                        .forEach(shard -> shard.setTurnedAwayAt(mark.getBeat() - since));
                  }
                  return mark;
                }));
    assertTheBidComesFirst(bidAt(500, 1));
  }

  @Test
  void neitherALostGatewayNorOneThatKeepsRefusingStopsTheSale() {
    at(-300, () -> cluster.gateways.remove(1).process.kill(false));
    cluster.gateways.add(cluster.newGateway("gateway-3"));
    at(
        -500,
        () ->
            addLane(
                mark -> {
                  mark.getShardsBuilderList().forEach(s -> s.setTurnedAwayAt(mark.getBeat()));
                  return mark;
                }));
    hammerAtTheEnd();
    assertThat(answers).singleElement().matches(Result::hasLot);
    assertThat(answeredAt - end).isBetween(10_000L, 15_000L);
  }

  private void assertTheBidComesFirst(List<Result> bid) {
    hammerAtTheEnd();
    assertThat(bid).singleElement().matches(Result::hasReceipt);
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("stale_version");
  }

  private void hammerAtTheEnd() {
    ByteString hammer = command(Rostrum.Action.HAMMER);
    at(0, () -> act(hammer));
    world.run(end + 30_000 - world.time());
  }

  private ByteString command(Rostrum.Action action) {
    LotView seen = Objects.requireNonNull(evidence.newestView(LOT));
    return Command.newBuilder()
        .setActor(Messages.STAFF)
        .setSale(LOT.sale())
        .setKey(clients.newKey())
        .setRostrum(
            Rostrum.newBuilder().setLot(LOT.id()).setAction(action).setVersion(seen.getVersion()))
        .build()
        .toByteString();
  }

  private void act(ByteString command) {
    cluster
        .gateways
        .getFirst()
        .<ByteString>request(
            (router, done) -> router.command(LOT.sale(), command, done),
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
                answers.add(Messages.parse(Result.parser(), bytes));
                answeredAt = world.time();
              } else {
                world.after(100, () -> act(command));
              }
            });
  }
}
