package gavel.ledger.peers;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import gavel.ports.Link;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PeersTest implements Link.Listener {
  private static final Message MESSAGE = Message.getDefaultInstance();

  private final StillLoop loop = new StillLoop();
  private final List<Wire> dialled = new ArrayList<>();
  private Function<String, Wire> answering = address -> new Wire("new", address);
  private final Peers peers =
      new Peers(
          "self",
          loop,
          (address, _) -> {
            dialled.add(answering.apply(address));
            return dialled.getLast();
          },
          this,
          Map.of("old", "host:1", "a", "host:2")::get);

  @Test
  void anAddressAtWhichAnotherNodeAnswersIsDialledAgainOnlyOnceThatLinkCloses() {
    peers.send("old", MESSAGE);
    peers.opened(dialled.getFirst());
    for (int i = 0; i < 10; i++) {
      loop.millis += 1000;
      peers.send("old", MESSAGE);
    }
    assertThat(dialled).hasSize(1);
    assertThat(dialled.getFirst().sent).isEmpty();

    peers.closed(dialled.getFirst());
    peers.send("old", MESSAGE);

    assertThat(dialled).hasSize(2);
  }

  @Test
  void anAddressThatLedToAnotherNodesIsDialledUntilItLeadsToItsOwn() {
    answering = _ -> new Wire("a", "host:2");
    keepSendingTo("old", 40);
    assertThat(dialled).hasSizeLessThan(10);
    assertThat(dialled).filteredOn(wire -> !wire.closed).containsExactly(dialled.getFirst());

    answering = address -> new Wire("old", address);
    keepSendingTo("old", 31);

    assertThat(dialled.getLast().peer()).isEqualTo("old");
    assertThat(dialled.getLast().sent).isNotEmpty();
  }

  private void keepSendingTo(String name, int seconds) {
    for (int i = 0; i < seconds; i++) {
      loop.millis += 1000;
      int before = dialled.size();
      peers.send(name, MESSAGE);
      dialled.subList(before, dialled.size()).forEach(peers::opened);
    }
  }

  @Test
  void aSecondProcessUnderOneNameCountsOnlyOnceTheFirstIsSilent() {
    var first = new Wire("a", "host:2");
    var second = new Wire("a", "host:3");
    peers.opened(first);
    peers.heard(first, PeerHeartbeat.getDefaultInstance());
    peers.opened(second);

    peers.send("a", MESSAGE);
    assertThat(peers.admits(second)).isFalse();
    assertThat(first.sent).hasSize(1);

    loop.millis += 1000;
    assertThat(peers.admits(second)).isTrue();
    peers.send("a", MESSAGE);
    assertThat(second.sent).hasSize(1);
  }

  @Test
  void onlyTheLinkThatBroughtNoPeerHeartbeatIsClosed() {
    var heard = new Wire("a", "host:2");
    var unheard = new Wire("a", "host:2");
    peers.opened(heard);
    peers.heard(heard, PeerHeartbeat.getDefaultInstance());
    peers.opened(unheard);

    loop.millis += 2000;
    peers.closeIdle();

    assertThat(heard.closed).isFalse();
    assertThat(unheard.closed).isTrue();
  }

  @Test
  void theFirstIsReachedAgainOnceTheSecondHasGone() {
    var first = new Wire("a", "host:2");
    var second = new Wire("a", "host:3");
    peers.opened(first);
    loop.millis += 1000;
    peers.opened(second);
    peers.closed(second);

    peers.send("a", MESSAGE);

    assertThat(first.sent).hasSize(1);
  }

  @Test
  void aNamesakeIsCalledAtItsAddressThoughThisNodeHasALinkToItself() {
    var loopback = new Wire("self", "host:0");
    peers.opened(loopback);

    peers.send(Node.newBuilder().setName("self").setAddress("host:9").build(), MESSAGE);

    assertThat(loopback.sent).isEmpty();
    assertThat(dialled).extracting(Wire::peerAddress).containsExactly("host:9");
  }

  @Override
  public void opened(Link link) {}

  @Override
  public void received(Link link, Message message) {}

  @Override
  public void closed(Link link) {}

  private static final class Wire implements Link {
    final List<Message> sent = new ArrayList<>();
    boolean closed;
    private final String peer;
    private final String address;

    Wire(String peer, String address) {
      this.peer = peer;
      this.address = address;
    }

    @Override
    public String peer() {
      return peer;
    }

    @Override
    public Role peerRole() {
      return Role.LEDGER;
    }

    @Override
    public String peerAddress() {
      return address;
    }

    @Override
    public void send(Message message) {
      sent.add(message);
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
