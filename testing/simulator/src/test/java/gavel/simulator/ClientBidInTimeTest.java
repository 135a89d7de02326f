package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 7, for a bid that a clerk enters for a client. */
class ClientBidInTimeTest extends ClosingLot {
  ClientBidInTimeTest() {
    super(Scenario.calm(3));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void itCountsThoughTheOwnerFreezesAcrossTheEnd(long softClose) {
    open(softClose);
    freeze(List.of(process(owner())), -240, 20);
    List<Result> inTime = enterAt(-150);

    LotView lot = closed().getView();
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(lot.getBids()).isOne();
    assertThat(lot.getEndsAt()).isBetween(end, end + 2500);
  }

  @Test
  void itMovesNoEndIfNothingDelaysIt() {
    open(0);
    List<Result> inTime = enterAt(-100);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aLateOneGainsNothingFromAWaitForAnotherGateway() {
    open(0);
    freeze(List.of(cluster.gateways.get(1).process), -300, 600);
    List<Result> late = enterAt(50);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  private List<Result> enterAt(long fromEnd) {
    var client = Command.newBuilder();
    client.getPutBidderBuilder().setBidder("ada");
    clients.staff(LOT.sale(), client, Staff::requireAccepted);

    var command = Command.newBuilder().setActor(Messages.STAFF).setSale(LOT.sale());
    command.getClientBidBuilder().setLot(LOT.id()).setBidder("ada").setAmount(100);
    ByteString bid = command.setKey(clients.newKey()).build().toByteString();
    List<Result> answers = new ArrayList<>();
    Gateway gateway = cluster.gateways.getFirst();
    at(
        fromEnd,
        () ->
            gateway.<ByteString>request(
                (router, done) -> router.bid(LOT.sale(), bid, done),
                outcome -> {
                  if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
                    answers.add(Messages.parse(Result.parser(), bytes));
                  }
                }));
    return answers;
  }

  private void freeze(List<SimProcess> processes, long from, long until) {
    at(from, () -> processes.forEach(SimProcess::pause));
    at(until, () -> processes.forEach(SimProcess::resume));
  }

  private static SimProcess process(Machine machine) {
    return Objects.requireNonNull(machine.running()).process();
  }
}
