package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Around a lot's end, gateway 1 is heard but gets no answer to any bid, as in a long queue. */
class OverloadedNeighbourTest extends ClosingLot {
  private final Gateway full = cluster.gateways.get(1);
  private final String neighbour;

  OverloadedNeighbourTest() {
    super(Scenario.calm(3));
    open(0);
    neighbour = anotherSaleInTheShard();
    at(-1500, () -> cluster.network.requestsLostFrom = full.process.name);
    at(1500, () -> cluster.network.requestsLostFrom = "");
  }

  @Test
  void aCloseDoesNotWaitForTheBidsOfASaleThatIsBeingTurnedAway() {
    overload(neighbour);

    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(lot.getSettlement().getSettlement().getClosedAt() - end).isBetween(0L, 200L);
  }

  @Test
  void itStillWaitsForItsOwnSalesBid() {
    overload(neighbour);
    assertCounts(bidAt(-110, 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {-2500, -2000, -200, -100, -50, 0, 100, 500, 1400, 2100})
  void aBidCountsWheneverAnotherInItsSaleIsTurnedAway(long refusedAt) {
    at(refusedAt, () -> full.tell(router -> router.turnedAway(LOT.sale())));
    assertCounts(bidAt(-110, 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10, 20, 25, 30, 50, 100})
  void itCountsThoughTheOwnerDiesAsItHearsOfTheRefusal(long after) {
    SimProcess owner = Objects.requireNonNull(owner().running()).process();
    at(100, () -> full.tell(router -> router.turnedAway(LOT.sale())));
    at(100 + after, () -> owner.kill(false));
    assertCounts(bidAt(-110, 1));
  }

  /** No gap moves a paused sale, so the pause itself must keep the end from passing. */
  @ParameterizedTest
  @ValueSource(longs = {-50, 50, 300, 490, 510})
  void itCountsThoughTheRefusalFallsInAPause(long pausedAt) {
    var pause = staffAt(pausedAt, Command.newBuilder().setPause(Pause.newBuilder()));
    at(500, () -> full.tell(router -> router.turnedAway(LOT.sale())));
    staffAt(1200, Command.newBuilder().setResume(Resume.newBuilder()));
    assertCounts(bidAt(-110, 1));
    ByteString paused = ((Outcome.Done<ByteString>) pause.getFirst()).value();
    assertThat(Messages.parse(Result.parser(), paused)).matches(Result::hasSale);
  }

  private List<Outcome<ByteString>> staffAt(long fromEnd, Command.Builder body) {
    body.setActor(Messages.STAFF);
    ByteString command = body.setSale(LOT.sale()).setKey(clients.newKey()).build().toByteString();
    List<Outcome<ByteString>> answers = new ArrayList<>();
    Gateway sound = cluster.gateways.getFirst();
    at(fromEnd, () -> sound.tell(router -> router.command(LOT.sale(), command, answers::add)));
    return answers;
  }

  private void assertCounts(List<Result> answers) {
    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  private void overload(String sale) {
    for (long time = -1400; time < 1400; time += 20) {
      ByteString bid = command("1", 100).toBuilder().setSale(sale).build().toByteString();
      at(time, () -> full.tell(router -> Clients.bid(router, bid, _ -> {})));
      at(time, () -> full.tell(router -> router.turnedAway(sale)));
    }
  }
}
