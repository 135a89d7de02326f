package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EndSale;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ListSales;
import gavel.protocol.house.HouseChange;
import gavel.routing.Outcome;
import gavel.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HouseAuditTest {
  private static final int SALES = 200;

  private final World world = new World(0, null);
  private final Cluster cluster = new Cluster(world, Scenario.calm(3), new Evidence(world, true));

  @Test
  void salesThatTheDirectoryHasUnderAnotherHouseAreListedAfterAStart() {
    world.run(10_000);
    for (int i = 0; i < SALES; i++) {
      String sale = "sale-" + i;
      ByteString create =
          Command.newBuilder()
              .setActor(
                  Actor.newBuilder().setHouse("north").setSubject("al").setRole(Actor.Role.ADMIN))
              .setSale(sale)
              .setKey("create")
              .setPutSale(SaleTerms.newBuilder().setTitle("Spring").setCurrency("GBP"))
              .build()
              .toByteString();
      this.<ByteString>call((router, done) -> router.create(sale, "rival", create, done));
    }

    cluster.machines.forEach(machine -> machine.stop(false));
    cluster.machines.forEach(Machine::start);
    world.run(60_000);

    Ask list = Ask.newBuilder().setListSales(ListSales.newBuilder().setHouse("north")).build();
    Answer listed = call((router, done) -> router.ask(list, done));
    assertThat(listed.getSales().getSalesCount()).isEqualTo(SALES);
  }

  @Test
  void aSaleLeavesTheRunningOnesWhenItFinishesAndReturnsWithANewLot() {
    world.run(10_000);
    ByteString create =
        command("create").setPutSale(PlainSale.terms("s", true)).build().toByteString();
    this.<ByteString>call((router, done) -> router.create("s", Messages.HOUSE, create, done));
    for (String lot : List.of("1", "2")) {
      send(
          command(lot).setPutLot(LotSpec.newBuilder().setLot(lot).setTitle("Jug").setOpening(100)));
      world.run(2_000);
      assertThat(running()).isEqualTo(1);

      send(command("end " + lot).setEndSale(EndSale.getDefaultInstance()));
      if (lot.equals("2")) {
        // No owner lives to say so, and the next must find it out.
        cluster.machines.forEach(machine -> machine.stop(false));
        cluster.machines.forEach(Machine::start);
        world.run(58_000);
      }
      world.run(2_000);
      assertThat(running()).isZero();
    }
  }

  @Test
  void aShardThatGetsItsFirstSaleAfterAnErasureTakesNoNameForItFromAFile() {
    world.run(10_000);
    eraseAnn();
    createSale();
    requireNoNameFromAFile();
  }

  @Test
  void norDoesOneThatCopiedTheErasureInFormat5() {
    cluster.machines.forEach(machine -> machine.format = 5);
    world.run(10_000);
    createSale();
    eraseAnn();
    for (Machine machine : cluster.machines) {
      machine.stop(true);
      machine.format = AuctionMachine.FORMAT;
      machine.start();
      world.run(5_000);
    }
    requireNoNameFromAFile();
  }

  private void eraseAnn() {
    var erasure = HouseChange.newBuilder().setHouse(Messages.HOUSE).setKey("k");
    erasure.getBidderBuilder().setBidder("ann").setErases(true);
    Ask ask = Ask.newBuilder().setChangeHouse(erasure).build();
    this.<Answer>call((router, done) -> router.ask(ask, done));
    world.run(2_000);
  }

  private void createSale() {
    ByteString create =
        command("create").setPutSale(PlainSale.terms("s", true)).build().toByteString();
    this.<ByteString>call((router, done) -> router.create("s", Messages.HOUSE, create, done));
    world.run(2_000);
  }

  private void requireNoNameFromAFile() {
    var file = command("file");
    file.getPutBiddersBuilder().setFromFile(true).addBiddersBuilder().setBidder("ann").setName("A");
    ByteString answer = ByteString.EMPTY;
    for (ByteString step : ImportSteps.of(file.build())) {
      answer = call((router, done) -> router.command("s", "staff", step, done));
    }
    assertThat(Messages.parse(Result.parser(), answer).getImported().getStillErased()).isOne();
  }

  private int running() {
    var list = ListSales.newBuilder().setHouse(Messages.HOUSE).setOnlyUnfinished(true);
    Answer listed =
        call((router, done) -> router.ask(Ask.newBuilder().setListSales(list).build(), done));
    assertThat(listed.getStatus()).isEqualTo(Answer.Status.OK);
    return listed.getSales().getSalesCount();
  }

  private static Command.Builder command(String key) {
    return Command.newBuilder().setActor(Messages.STAFF).setSale("s").setKey(key);
  }

  private void send(Command.Builder command) {
    this.<ByteString>call(
        (router, done) -> router.command("s", "staff", command.build().toByteString(), done));
  }

  private <T> T call(BiConsumer<Router, Consumer<Outcome<T>>> request) {
    List<Outcome<T>> outcomes = new ArrayList<>();
    cluster.gateways.getFirst().request(request, outcomes::add);
    assertThat(world.poll(() -> !outcomes.isEmpty(), 5000)).isTrue();
    return ((Outcome.Done<T>) outcomes.getFirst()).value();
  }
}
