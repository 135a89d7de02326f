package gavel.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each byte costs a unit here. */
class TurnstileTest implements Loop {
  private final Turnstile turnstile = new Turnstile(this);
  private final List<Runnable> nextTurn = new ArrayList<>();
  private final byte[] flood = new byte[2048];
  private int unitsThisTurn;

  private final class Client extends SimpleChannelInboundHandler<ByteBuf> implements Inlet.Reader {
    final Inlet inlet = new Inlet(turnstile, this);
    final EmbeddedChannel channel = new EmbeddedChannel(inlet, this);
    final ByteArrayOutputStream got = new ByteArrayOutputStream();
    boolean stranger = true;

    Client sending(byte[] bytes) {
      channel.writeInbound(Unpooled.copiedBuffer(bytes));
      return this;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
      if (stranger) {
        unitsThisTurn += bytes.readableBytes();
        turnstile.spend(bytes.readableBytes());
      }
      bytes.readBytes(got, bytes.readableBytes());
    }

    @Override
    public boolean mustQueue() {
      return stranger;
    }

    @Override
    public void pace() {}
  }

  private List<Client> crowd() {
    new Random(1).nextBytes(flood);
    return Stream.generate(() -> new Client().sending(flood)).limit(100).toList();
  }

  private void turn() {
    List<Runnable> tasks = List.copyOf(nextTurn);
    nextTurn.clear();
    unitsThisTurn = 0;
    tasks.forEach(Runnable::run);
  }

  @Test
  void aCrowdIsServedWholeAndInOrderOverBoundedTurns() {
    List<Client> crowd = crowd();
    crowd.getLast().sending(new byte[] {7});
    while (!nextTurn.isEmpty()) {
      assertThat(unitsThisTurn).isLessThan(Turnstile.UNITS_A_TURN + flood.length);
      turn();
    }
    assertThat(crowd).noneMatch(client -> client.inlet.isHolding());
    assertThat(crowd).allSatisfy(client -> assertThat(client.got.toByteArray()).startsWith(flood));
    assertThat(crowd.getLast().got.toByteArray()).hasSize(flood.length + 1).endsWith(7);
  }

  @Test
  void aBidderWaitsForNobodyAndAQuietStrangerNotForTheWholeFlood() {
    List<Client> crowd = crowd();
    var bidder = new Client();
    bidder.stranger = false;
    assertThat(bidder.sending(flood).got.toByteArray()).isEqualTo(flood);
    Client watcher = new Client().sending(new byte[50]);
    while (watcher.got.size() == 0) {
      turn();
    }
    assertThat(crowd.getLast().got.size()).isLessThan(flood.length / 2);
  }

  @Test
  void whatAClosedStreamLeftIsDropped() {
    Client gone = crowd().getLast();
    gone.channel.close();
    while (!nextTurn.isEmpty()) {
      turn();
    }
    assertThat(gone.got.size()).isZero();
    assertThat(turnstile.isOpen()).isTrue();
  }

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    nextTurn.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    nextTurn.add(task);
  }
}
