package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.ListRevocations;
import gavel.protocol.directory.Pull;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HousePage;
import gavel.protocol.house.ReadHouse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A house has 200 bars with long reasons, which come to more than a page. */
class HouseListsTest {
  private static final int BARS = 200;

  private final ToyCluster cluster = new ToyCluster(3, 3, 1);

  @BeforeEach
  void bar() {
    cluster.setFormat(Release.FORMAT);
    cluster.run(30_000);
    for (int n = 0; n < BARS; n++) {
      var bar = HouseBidder.newBuilder().setBidder("b" + n).setStatus(HouseBidder.Status.BARRED);
      var change = HouseChange.newBuilder().setHouse("h").setBy("ann").setKey("k" + n);
      change.setBidder(bar).setReason("€".repeat(1_000));
      cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setChangeHouse(change));
    }
  }

  private static Ask.Builder bars(String house, String after) {
    var page = ReadHouse.Page.newBuilder().setAfter(after);
    return Ask.newBuilder().setReadHouse(ReadHouse.newBuilder().setHouse(house).setBidders(page));
  }

  @Test
  void aPageEndsAtItsBytesAndTheNextHasTheRest() {
    HousePage first = cluster.ask(0, Link.Role.GATEWAY, bars("h", "")).getHouse();
    assertThat(first.getMore()).isTrue();
    assertThat(first.getSerializedSize()).isBetween(500 << 10, 520 << 10);
    String last = first.getChangesList().getLast().getBidder().getBidder();
    HousePage second = cluster.ask(0, Link.Role.GATEWAY, bars("h", last)).getHouse();
    assertThat(second.getMore()).isFalse();
    assertThat(first.getChangesCount() + second.getChangesCount()).isEqualTo(BARS);
  }

  @Test
  void aPageForAnotherNodesCopyEndsAtItsBytesToo() {
    for (int n = 0; n < 100; n++) {
      var change = HouseChange.newBuilder().setHouse("h").setBy("ann").setKey("move" + n);
      change.getAccountsBuilder().setUrl("https://books.example/" + n);
      change.getReplacedBuilder().addAllBooked(Collections.nCopies(1_000, "x".repeat(80)));
      cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setChangeHouse(change));
    }

    List<Fact> copied = new ArrayList<>();
    for (Facts page = Facts.newBuilder().setMore(true).build(); page.getMore(); ) {
      var pull = Pull.newBuilder().setSince(page.getThrough());
      page = cluster.ask(0, Link.Role.LEDGER, Ask.newBuilder().setPull(pull)).getFacts();
      assertThat(page.getSerializedSize()).isLessThan(5 << 20);
      copied.addAll(page.getFactsList());
    }
    assertThat(copied.stream().filter(Fact::hasHouseChange).count()).isEqualTo(BARS + 100);
  }

  @Test
  void aCrowdOfOneHousesReadersIsPacedAndDelaysNoOtherHouse() {
    Agent owner = cluster.node(cluster.group(0).leader).agent;
    List<Answer> crowd = new ArrayList<>();
    var link = new ToyCluster.Wire(Link.Role.GATEWAY, it -> crowd.add(it.getControl().getAnswer()));
    for (int n = 0; n < ListTurns.MAX_WAITING; n++) {
      owner.received(link, Control.newBuilder().setAsk(bars("h", "").setDirect(true)).build());
    }
    assertThat(crowd).hasSize(ListTurns.MAX_WAITING / 2).allMatch(Answer::getOverloaded);

    assertThat(cluster.ask(0, Link.Role.GATEWAY, bars("other", "")).hasHouse()).isTrue();
    assertThat(crowd.stream().filter(Answer::hasHouse).count()).isBetween(1L, 5L);

    cluster.run(2_000);
    assertThat(crowd).hasSize(ListTurns.MAX_WAITING);
    assertThat(crowd.stream().filter(Answer::hasHouse).count()).isBetween(8L, 30L);
    assertThat(crowd.getLast().hasHouse()).as("the last few are no crowd").isTrue();
  }

  @Test
  void staffsListsOfRevocationsTakeTheirHousesTurnsAndAGatewaysOwnTakesNone() {
    Agent owner = cluster.node(cluster.group(0).leader).agent;
    List<Answer> crowd = new ArrayList<>();
    var link = new ToyCluster.Wire(Link.Role.GATEWAY, it -> crowd.add(it.getControl().getAnswer()));
    var pull = ListRevocations.newBuilder().setConfirmed(true);
    var list = Ask.newBuilder().setListRevocations(pull.clone().setForHouse("h")).setDirect(true);
    for (int n = 0; n < ListTurns.MAX_WAITING; n++) {
      owner.received(link, Control.newBuilder().setAsk(list).build());
    }

    assertThat(crowd).hasSize(ListTurns.MAX_WAITING / 2).allMatch(Answer::getOverloaded);
    assertThat(cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setListRevocations(pull)))
        .matches(Answer::hasFacts);
  }
}
