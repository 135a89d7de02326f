package gavel.ledger.publishing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.auction.state.Editions;
import gavel.ledger.StillLoop;
import gavel.ports.Link;
import gavel.ports.MemoryStore;
import gavel.ports.Region;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Topic;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchesTest {
  private final StillLoop loop = new StillLoop();
  private final Publisher publisher =
      new Publisher(
          loop, Region.NONE, GatewayHeartbeat::newBuilder, (_, _) -> GatewayHeartbeat.Lease.HELD);
  private final Watches watches = new Watches(1, publisher);
  private final AuctionMachine auction = new AuctionMachine(new MemoryStore(), watches);
  private final List<Message> sent = new ArrayList<>();
  private int keys;

  /** The oldest encoded update is then of the lot that changes, or of another, or there is none. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, Publisher.ENCODED_UPDATES, Publisher.ENCODED_UPDATES + 1})
  void everyChangeIsSentHoweverManyWentBefore(int lots) throws InvalidProtocolBufferException {
    watches.serve(auction, 1, () -> {});
    Publisher.Gateway gateway = gateway();
    putSale();
    for (int lot = 0; lot < lots; lot++) {
      name(lot, "new");
      watches.add(Topic.newBuilder().setSale("s").setLot("" + lot).build(), gateway, false, false);
    }
    for (int change = 0; change < 2 * Publisher.ENCODED_UPDATES + 10; change++) {
      sent.clear();
      name(change % lots, "title " + change);
      gateway.reply(Message.getDefaultInstance());
      assertThat(LotView.parseFrom(sent.getLast().getUpdate().getView()).getTitle())
          .isEqualTo("title " + change);
    }
  }

  @Test
  void aGatewayHasCaughtUpOnlyOnceItHasBeenSentEveryChange() {
    watches.serve(auction, 1, () -> {});
    Publisher.Gateway gateway = gateway();
    putSale();
    int lots = 200;
    for (int lot = 0; lot < lots; lot++) {
      name(lot, "new");
      watches.add(Topic.newBuilder().setSale("s").setLot("" + lot).build(), gateway, false, false);
      name(lot, "changed");
    }
    sent.clear();
    assertThat(watches.catchUp(gateway)).isFalse();
    assertThat(watches.catchUp(gateway)).isTrue();
    assertThat(sent).filteredOn(Message::hasUpdate).hasSize(lots);
  }

  @Test
  void aChangeToEverySaleIsPassedOnOverSeveralTurns() {
    watches.serve(auction, 1, () -> {});
    Publisher.Gateway gateway = gateway();
    int sales = 3 * Watches.SALES_AT_ONCE;
    var terms = SaleTerms.newBuilder().setTitle("Sale").setCurrency("GBP");
    for (int sale = 0; sale < sales; sale++) {
      apply(staff().setSale("s" + sale).setPutSale(terms));
      var topic = Topic.newBuilder().setSale("s" + sale).setLot(Editions.TOPIC).build();
      watches.add(topic, gateway, false, false);
    }
    watches.everythingChanged();
    for (int turn = 1; turn <= 3; turn++) {
      assertThat(watches.catchUp(gateway)).isEqualTo(turn == 3);
      assertThat(sent).filteredOn(Message::hasUpdate).hasSize(turn * Watches.SALES_AT_ONCE);
      loop.lastScheduled.run();
    }
  }

  @Test
  void strangersLeaveSomeOfASalesRoomForBidders() {
    Publisher.Gateway strangers = gateway();
    var topic = Topic.newBuilder().setSale("s");
    int lot = 0;
    while (watches.add(topic.setLot("x".repeat(100) + lot).build(), strangers, false, true)) {
      lot++;
    }
    assertThat(watches.add(topic.setLot("1").build(), gateway(), false, false)).isTrue();
  }

  @Test
  void aClosedLinksWatchesEndOverSeveralTurns() {
    Link link = link();
    Publisher.Gateway gateway = requireNonNull(publisher.gateway(link));
    var topic = Topic.newBuilder().setSale("s");
    int lot = 0;
    while (watches.add(topic.setLot("" + lot).build(), gateway, false, false)) {
      lot++;
    }
    publisher.closed(link);
    assertThat(publisher.hasRoomForWatches(0, true, false)).isFalse();
    for (int turn = 0; turn < 1000; turn++) {
      loop.lastScheduled.run();
    }
    Publisher.Gateway next = gateway();
    for (int again = 0; again < lot; again++) {
      assertThat(watches.add(topic.setLot("" + again).build(), next, false, false)).isTrue();
    }
  }

  @Test
  void aLinkThatClosesJustAfterATokenEndsFreesNoRoomTwice() {
    Link link = link();
    int room = fill(requireNonNull(publisher.gateway(link)));
    watches.clear();
    publisher.closed(link);
    for (int turn = 0; turn < 1000; turn++) {
      loop.lastScheduled.run();
    }
    assertThat(fill(gateway())).isEqualTo(room);
  }

  private void putSale() {
    apply(
        staff()
            .setPutSale(
                SaleTerms.newBuilder()
                    .setTitle("Sale")
                    .setCurrency("GBP")
                    .setKind(SaleTerms.Kind.LIVE)));
  }

  private int fill(Publisher.Gateway gateway) {
    int lot = 0;
    while (watches.add(
        Topic.newBuilder().setSale("s").setLot("" + lot).build(), gateway, false, false)) {
      lot++;
    }
    return lot;
  }

  private void name(int lot, String title) {
    var spec = LotSpec.newBuilder().setLot("" + lot).setTitle(title).setOpening(100);
    apply(staff().setPutLots(PutLots.newBuilder().addLots(spec)));
  }

  private Command.Builder staff() {
    var admin = Actor.newBuilder().setHouse("north").setSubject("ann").setRole(Actor.Role.ADMIN);
    return Command.newBuilder().setActor(admin).setSale("s").setKey("k" + ++keys);
  }

  private void apply(Command.Builder command) {
    auction.apply(1, 1, List.of(command.build().toByteString()));
  }

  private Publisher.Gateway gateway() {
    return requireNonNull(publisher.gateway(link()));
  }

  private Link link() {
    var link =
        (Link)
            Proxy.newProxyInstance(
                Link.class.getClassLoader(),
                new Class<?>[] {Link.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "send" -> sent.add((Message) arguments[0]);
                      case "isWritable" -> true;
                      case "hashCode" -> System.identityHashCode(proxy);
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    publisher.opened(link);
    return link;
  }
}
