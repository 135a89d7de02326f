package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.ImportSteps;
import gavel.auction.state.Wait;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.routing.Intake;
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
    assertThat(lot.getEndsAt()).isEqualTo(end - 1 + Math.max(1, softClose));
  }

  @Test
  void soDoesAnotherPlatforms() {
    open(0);
    clients.query(
        Messages.query(Query.Kind.SALE, LOT),
        sale ->
            clients.staff(
                LOT.sale(),
                Command.newBuilder()
                    .setPutSale(
                        sale.getSale().getTerms().toBuilder().addPlatforms(OtherPlatforms.MART)),
                Staff::requireAccepted));
    freeze(List.of(process(owner())), -240, 20);
    var bid = Command.newBuilder().setActor(OtherPlatforms.KEY).setSale(LOT.sale());
    bid.getClientBidBuilder().setLot(LOT.id()).setPaddle(5).setAmount(100);
    List<Result> inTime = sendAt(-150, bid);

    assertThat(closed().getView().getLeader()).isEqualTo("platform:mart:paddle:5");
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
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

  @Test
  void aLongWaitAtTheGatewayKeepsTheLotOpenAndCostsNoLease() {
    open(0);
    Gateway gateway = cluster.gateways.getFirst();
    List<Intake.Hold> holds = new ArrayList<>();
    gateway.tell(router -> router.onLeaseLost(() -> leaseLostAt = world.time()));
    at(-5000, () -> gateway.tell(router -> holds.add(router.intake().hold(LOT.sale()))));
    at(-4990, () -> gateway.tell(_ -> holds.getFirst().keepSaleOpen()));
    at(30_000, () -> gateway.tell(_ -> holds.getFirst().turnAway()));
    List<Result> retried = enterAt(31_000);

    assertThat(closed().getView().getEndsAt()).isLessThan(end + 35_000);
    assertThat(retried).singleElement().matches(Result::hasReceipt);
    assertThat(leaseLostAt).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aFileThatMustWaitForAnImportKeepsItsLotOpen() {
    open(0);
    var client = Command.newBuilder();
    client.getPutBidderBuilder().setBidder("ada");
    clients.staff(LOT.sale(), client, Staff::requireAccepted);
    var list = Command.newBuilder().setActor(Messages.STAFF).setSale(LOT.sale()).setKey("list");
    for (int i = 0; i < 600; i++) {
      list.getPutBiddersBuilder().addBiddersBuilder().setBidder("b" + i);
    }
    List<ByteString> steps = ImportSteps.of(list.build(), 2);
    at(-9000, () -> sendInTurn(steps.subList(0, steps.size() - 1)));
    at(-160, () -> sendInTurn(List.of(steps.getLast())));
    var file = Command.newBuilder().setActor(Messages.STAFF).setSale(LOT.sale()).setKey("file");
    file.getClientBidsBuilder().addBidsBuilder().setLot(LOT.id()).setBidder("ada").setAmount(100);
    List<ByteString> answers = new ArrayList<>();
    at(-150, () -> sendUntilJudged(file.build().toByteString(), answers));

    assertThat(closed().getView().getLeader()).isEqualTo("ada");
    assertThat(answers).startsWith(Wait.IMPORT.bytes());
  }

  private void sendUntilJudged(ByteString file, List<ByteString> answers) {
    cluster
        .gateways
        .getFirst()
        .<ByteString>request(
            (router, done) -> router.bid(LOT.sale(), file, done),
            outcome -> {
              answers.add(((Outcome.Done<ByteString>) outcome).value());
              if (answers.getLast().equals(Wait.IMPORT.bytes())) {
                world.after(200, () -> sendUntilJudged(file, answers));
              }
            });
  }

  private List<Result> enterAt(long fromEnd) {
    var client = Command.newBuilder();
    client.getPutBidderBuilder().setBidder("ada");
    clients.staff(LOT.sale(), client, Staff::requireAccepted);

    var command = Command.newBuilder().setActor(Messages.STAFF).setSale(LOT.sale());
    command.getClientBidBuilder().setLot(LOT.id()).setBidder("ada").setAmount(100);
    return sendAt(fromEnd, command);
  }

  private List<Result> sendAt(long fromEnd, Command.Builder command) {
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
