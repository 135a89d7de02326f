package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.InputScheduler.Rank;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.routing.Share;
import gavel.transport.SocketTimes;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane on a clock of its own. A bid takes a microsecond a byte, or nothing if it is refused. */
class InputSchedulerTest implements Loop {
  private static final int READ_BYTES = 16 << 10;
  private static final int BID_BYTES = 100;
  private static final int PING_BYTES = 41;
  private static final long NOTHING_HELD = Long.MAX_VALUE;

  private final List<Runnable> tasks = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final List<Guest> entered = new ArrayList<>();
  private final Intake intake = new Intake(this);
  private final InputScheduler scheduler = new InputScheduler(this, intake, SocketTimes::of);
  private long nanos;
  private long refusedByteNanos;

  private final class Client extends SimpleChannelInboundHandler<ByteBuf> implements Inlet.Reader {
    final Inlet inlet = new Inlet(scheduler, this);
    final EmbeddedChannel channel = new EmbeddedChannel(inlet, this);
    final ByteBuf socket = Unpooled.buffer();
    final ByteArrayOutputStream got = new ByteArrayOutputStream();
    Rank rank;
    Share share = Share.UNKNOWN;
    int refused;
    Runnable onRead = () -> {};

    Client(Rank rank) {
      this.rank = rank;
      clients.add(this);
    }

    Client sending(int bytes) {
      socket.writeZero(bytes);
      return this;
    }

    void poll() {
      if (socket.isReadable() && channel.isActive() && channel.config().isAutoRead()) {
        int length = Math.min(READ_BYTES, socket.readableBytes());
        channel.writeInbound(Unpooled.buffer(READ_BYTES).writeBytes(socket, length));
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
      onRead.run();
      while (bytes.isReadable()) {
        int length = Math.min(BID_BYTES, bytes.readableBytes());
        if (inlet.admitsBid()) {
          inlet.countBid();
          nanos += length * 1000L;
        } else {
          refused += length;
          nanos += length * refusedByteNanos;
        }
        bytes.readBytes(got, length);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @Override
    public Rank rank() {
      return rank;
    }

    @Override
    public Share share() {
      return share;
    }

    @Override
    public boolean isChatter(ByteBuf input) {
      return input.readableBytes() == PING_BYTES;
    }

    @Override
    public int bytesAVisit() {
      return 256;
    }
  }

  private final class Guest implements Door.Guest {
    final long cameAt = millis();
    final boolean mayBringABid;
    final long handshakeMicros;
    long waited = Long.MAX_VALUE;
    Runnable onEntry = () -> {};

    Guest(boolean mayBringABid, long handshakeMicros) {
      this.mayBringABid = mayBringABid;
      this.handshakeMicros = handshakeMicros;
      scheduler.whenThereIsTimeFor(this, mayBringABid);
    }

    @Override
    public long cameAt() {
      return cameAt;
    }

    @Override
    public void enter() {
      waited = millis() - cameAt;
      entered.add(this);
      nanos += handshakeMicros * 1000;
      onEntry.run();
    }

    @Override
    public void turnAway() {
      waited = millis() - cameAt;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCrowdIsServedWholeAndInOrderOverShortTurns(Rank rank) {
    var flood = new byte[2048];
    new Random(1).nextBytes(flood);
    crowd(rank, 100, 0).forEach(client -> client.socket.writeBytes(flood));
    assertThat(turn()).isLessThan(20);
    clients.getLast().socket.writeByte(7);
    while (!tasks.isEmpty() || clients.getLast().socket.isReadable()) {
      assertThat(turn()).isLessThan(20);
    }
    assertThat(clients).allSatisfy(it -> assertThat(it.got.toByteArray()).startsWith(flood));
    assertThat(clients.getLast().got.toByteArray()).hasSize(flood.length + 1).endsWith(7);
    assertThat(intake.oldest()).isEqualTo(NOTHING_HELD);
  }

  @Test
  void eachRankKeepsItsShareWhenAllAreFlooded() {
    List<List<Client>> crowds = Stream.of(Rank.values()).map(it -> crowd(it, 500, 2048)).toList();
    while (millis() < 1000) {
      turn();
    }
    assertThat(crowds)
        .map(
            crowd ->
                Math.round(
                    crowd.stream().mapToInt(it -> it.got.size() - it.refused).sum() / 100_000f))
        .containsExactly(4, 2, 2, 1, 1);
  }

  @Test
  void eachShareGetsTheSameTimeHoweverManyConnectionsItHas() {
    List<Client> many = crowd(Rank.BIDDERS, 2000, 2048);
    List<Client> few = crowd(Rank.BIDDERS, 200, 2048);
    many.forEach(client -> client.share = new Share("north", false));
    few.forEach(client -> client.share = new Share("south", false));
    while (millis() < 500) {
      turn();
    }
    assertThat(few.stream().mapToInt(it -> it.got.size()).sum()).isBetween(230_000, 260_000);
  }

  @ParameterizedTest
  @CsvSource({"south, false", "north, true"})
  void aBusyBidderOfAnotherShareWaitsForNoCrowd(String house, boolean isEstablished) {
    crowd(Rank.BIDDERS, 5000, BID_BYTES).forEach(it -> it.share = new Share("north", false));
    var bidder = new Client(Rank.BIDDERS);
    bidder.share = new Share(house, isEstablished);
    for (int bids = 1; bids <= 20; bids++) {
      bidder.sending(BID_BYTES);
      turn();
      assertThat(bidder.got.size()).isEqualTo(bids * BID_BYTES);
    }
  }

  @Test
  void aBidderWaitsForNoStranger() {
    crowd(Rank.BACKGROUND, 100, 2048);
    turn();
    Client bidder = new Client(Rank.BIDDERS).sending(2048);
    bidder.poll();
    assertThat(bidder.got.size()).isEqualTo(2048);
    assertThat(intake.oldest()).as("and nor does a close").isEqualTo(NOTHING_HELD);
  }

  @Test
  void noCloseWaitsForACrowdsHellosAndThoseOfClientsThatHaveGoneAreDropped() {
    Client gone = crowd(Rank.HELLOS, 1000, 250).getLast();
    turn();
    gone.channel.pipeline().fireExceptionCaught(new IOException("reset"));
    while (!tasks.isEmpty()) {
      assertThat(intake.oldest()).isEqualTo(NOTHING_HELD);
      turn();
    }
    assertThat(clients).filteredOn(it -> it.got.size() != 250).containsExactly(gone);
    assertThat(gone.got.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1500})
  void newcomersAreLetInOnlyAsFastAsTheirRequestsAreHandled(int requestBytes) {
    for (int i = 0; i < 2000; i++) {
      new Guest(false, 250).onEntry = () -> new Client(Rank.ARRIVALS).sending(requestBytes);
    }
    while (!tasks.isEmpty() || clients.getLast().socket.isReadable()) {
      turn();
      assertThat(intake.oldest()).isGreaterThan(millis() - Deadlines.SLACK);
    }
    assertThat(clients).hasSize(2000).allMatch(it -> it.got.size() == requestBytes);
  }

  @Test
  void strangersRequestsSlowOnlyTheStreamsAtTheDoor() {
    crowd(Rank.ARRIVALS, 500, 2048);
    turn();
    List<Guest> streams = guests(30, false, 500);
    List<Guest> requests = guests(30, true, 500);
    scheduler.door.forget(streams.getFirst());
    turn();
    assertThat(entered).hasSize(17).containsAll(requests.subList(0, 16)).endsWith(streams.get(1));
  }

  @Test
  void noBidWaitsForACrowdOfStreamsWhichAllGetInInTheirOrder() {
    List<Guest> crowd = guests(10_000, false, 1000);
    for (int second = 1; second <= 5; second++) {
      idleUntil(second * 1000L);
      List<Guest> bidders = guests(100, true, 1000);
      idleUntil(millis() + 250);
      assertThat(entered).containsAll(bidders);
    }
    settle();
    assertThat(entered).filteredOn(it -> !it.mayBringABid).containsExactlyElementsOf(crowd);
  }

  @Test
  void inAJamOfRequestsEachIsLetInOrTurnedAwayInTimeAndStreamsStillGetIn() {
    List<Guest> streams = guests(1500, false, 1000);
    List<Guest> requests = new ArrayList<>();
    while (millis() < 5000) {
      requests.addAll(guests(40, true, 1000));
      turn();
    }
    assertThat(entered).containsAll(streams);
    settle();
    assertThat(requests).allMatch(it -> it.waited <= Deadlines.TURNED_AWAY + 10);
    assertThat(entered)
        .filteredOn(it -> it.mayBringABid && it.cameAt > 1000 && it.cameAt < 4000)
        .hasSizeGreaterThan(1400)
        .allMatch(it -> it.waited < 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDoorIsJammedWhileNewcomersWaitLongAndUntilTheyCanHaveDialledAgain(boolean isSlow) {
    guests(100, false, isSlow ? 10_000 : 1000);
    settle();
    long inAt = millis();
    idleUntil(inAt + 1500);
    assertThat(intake.isDoorJammed()).isEqualTo(isSlow);
    idleUntil(inAt + 2000);
    assertThat(intake.isDoorJammed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrowdIsArrivingUntilSoonAfterItIsInButAFullGatewayLetsInFew(boolean full) {
    scheduler.fullWhile(() -> full);
    guests(1000, false, 1000);
    for (int turns = 0; turns < 256; turns++) {
      turn();
    }
    assertThat(entered).hasSize(full ? 64 : 1000);
    idleUntil(2500);
    assertThat(scheduler.isCrowdArriving()).isEqualTo(!full);
    idleUntil(3500);
    assertThat(scheduler.isCrowdArriving()).isFalse();
  }

  @Test
  void neitherABusyBidderNorACloseWaitsForACrowdsPings() {
    List<Client> crowd = crowd(Rank.BIDDERS, 5000, PING_BYTES);
    Client bidder = new Client(Rank.BIDDERS);
    for (int bids = 1; bids <= 20; bids++) {
      bidder.sending(BID_BYTES);
      assertThat(turn()).isLessThan(4);
      assertThat(bidder.got.size()).isEqualTo(bids * BID_BYTES);
      assertThat(intake.oldest()).isEqualTo(NOTHING_HELD);
    }
    Client last = crowd.getLast();
    assertThat(last.got.size()).isZero();
    last.sending(BID_BYTES);
    turn();
    assertThat(last.got.size()).as("nor for its own").isEqualTo(PING_BYTES + BID_BYTES);
    while (!tasks.isEmpty()) {
      turn();
    }
    assertThat(crowd.subList(0, 4999)).allMatch(it -> it.got.size() == PING_BYTES);
  }

  @Test
  void aSparseSenderGoesAheadOfThoseWhoAreAlwaysInLine() {
    crowd(Rank.BIDDERS, 1000, 2048);
    while (millis() < 400) {
      turn();
    }
    Client sparse = new Client(Rank.BIDDERS).sending(100);
    turn();
    assertThat(sparse.got.size()).isEqualTo(100);
  }

  @Test
  void sendersWhoKeepTheirSocketsFullDoNotStayAtTheFront() {
    crowd(Rank.BIDDERS, 100, Inlet.MAX_UNREAD_BYTES);
    refusedByteNanos = 200;
    while (millis() < 2500) {
      turn();
    }
    Client modest = new Client(Rank.BIDDERS).sending(BID_BYTES);
    while (modest.got.size() == 0) {
      turn();
    }
    assertThat(millis()).isLessThan(2600);
  }

  @Test
  void sparseSendersCannotStarveABusyOne() {
    crowd(Rank.BIDDERS, 100, 256);
    Client busy = new Client(Rank.BIDDERS).sending(2048);
    while (millis() < 2 * Deadlines.TURN) {
      crowd(Rank.BIDDERS, 33, 256);
      turn();
    }
    assertThat(busy.got.size()).isEqualTo(2048);
  }

  @Test
  void atTenTimesCapacityAQuietBidderIsServedAndNoBacklogOutlastsTheLoad() {
    List<Client> crowd = crowd(Rank.BIDDERS, 200, 0);
    var quiet = new Client(Rank.BIDDERS);
    for (int tenth = 1; tenth <= 50; tenth++) {
      crowd.forEach(client -> client.sending(5000));
      quiet.sending(100);
      while (millis() < tenth * 100L) {
        turn();
      }
    }
    assertThat(quiet.got.size()).isEqualTo(5000);
    assertThat(quiet.refused).isZero();
    settle();
    assertThat(millis()).isLessThan(5000 + Deadlines.TURN + 200);
    assertThat(crowd).allMatch(client -> client.got.size() == 250_000);
    assertThat(crowd)
        .allSatisfy(it -> assertThat(it.got.size() - it.refused).isGreaterThan(20_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 8000})
  void atTenTimesCapacityASmallOrLargeCrowdIsAnsweredInTime(int size) {
    List<Client> crowd = crowd(Rank.BIDDERS, size, 0);
    int sent = 0;
    int answered = 0;
    int bidsAMillisecond = 10 * 1000 / BID_BYTES;
    while (millis() < 6000) {
      while (sent < millis() * bidsAMillisecond) {
        crowd.get(sent++ % size).sending(BID_BYTES);
      }
      turn();
      while (crowd.get(answered % size).got.size() > answered / size * BID_BYTES) {
        answered++;
      }
      assertThat(millis() - answered / bidsAMillisecond).isLessThan(Deadlines.ANSWER);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BIDDERS", "ONLOOKERS", "ARRIVALS"})
  void closesAreHeldBackForEveryByteUntilItIsHandledWhetherOrNotItHasBeenRead(Rank rank) {
    record Sent(Client by, int through, long polledAt) {}
    var random = new Random(2);
    List<Client> crowd = crowd(rank, 50, 0);
    List<Sent> sent = new ArrayList<>();
    boolean anyUnread = false;
    while (millis() < 4000) {
      Client client = crowd.get(random.nextInt(50)).sending(random.nextInt(1, READ_BYTES));
      clients.forEach(Client::poll);
      sent.add(new Sent(client, client.socket.writerIndex(), millis()));
      if (random.nextBoolean()) {
        turn();
      }
      sent.removeIf(it -> it.by().got.size() >= it.through());
      sent.forEach(it -> assertThat(intake.oldest()).isLessThanOrEqualTo(it.polledAt()));
      anyUnread |= client.socket.isReadable();
    }
    assertThat(anyUnread).isTrue();
    settle();
    assertThat(intake.oldest()).isEqualTo(NOTHING_HELD);
  }

  @Test
  void aClientThatKeepsItsSocketFullCannotHoldClosesBackForEver() {
    crowd(Rank.BIDDERS, 10, 2048);
    new Client(Rank.BIDDERS).sending(100 * Inlet.MAX_UNREAD_BYTES);
    while (millis() < 2000) {
      turn();
    }
    assertThat(intake.oldest()).isGreaterThan(1000);
  }

  @Test
  void aClientThatOverrunsItsRateStopsHoldingClosesBack() {
    List<Client> crowd = crowd(Rank.BIDDERS, 10, 8192);
    turn();
    crowd.forEach(client -> client.rank = Rank.BACKGROUND);
    turn();
    assertThat(crowd.getLast().inlet.isBehind()).isTrue();
    assertThat(intake.oldest()).isEqualTo(NOTHING_HELD);
  }

  @Test
  void noCloseWaitsForInputThatIsQueuedInTheBackground() {
    Client last = crowd(Rank.BACKGROUND, 200, BID_BYTES).getLast();
    turn();
    assertThat(last.got.size()).isZero();
    assertThat(intake.oldest()).isEqualTo(NOTHING_HELD);
  }

  @Test
  void aBidThatHasBeenReadIsHandledThoughItsClientHangsUp() {
    crowd(Rank.BIDDERS, 100, 2048);
    Client gone = new Client(Rank.BIDDERS).sending(100);
    turn();
    assertThat(gone.got.size()).isZero();
    gone.channel.pipeline().fireExceptionCaught(new IOException("reset"));
    assertThat(gone.got.size()).isEqualTo(100);
  }

  @Test
  void whatAClosedConnectionLeftIsDropped() {
    Client gone = crowd(Rank.BIDDERS, 100, 2048).getLast();
    turn();
    gone.channel.close();
    settle();
    assertThat(gone.got.size()).isZero();
    assertThat(intake.oldest()).isEqualTo(NOTHING_HELD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWaitAtTheDoorDatesOnlyTheInputOfThoseWhoMayHaveBeenInIt(boolean cameEarlier) {
    var earlier = new Client(Rank.BIDDERS);
    idleUntil(200);
    List<Runnable> markers = new ArrayList<>();
    intake.acceptsWith(markers::add);
    idleUntil(1000);
    Client bidder = cameEarlier ? earlier : new Client(Rank.BIDDERS);
    bidder.onRead = () -> intake.defer(null);
    bidder.sending(BID_BYTES).poll();

    intake.acceptsWith(Runnable::run);
    markers.forEach(Runnable::run);
    idleUntil(2000);
    assertThat(intake.oldest()).isEqualTo(cameEarlier ? 1000 : 199);
  }

  private void idleUntil(long time) {
    while (millis() < time) {
      turn();
    }
  }

  private List<Guest> guests(int count, boolean mayBringABid, long handshakeMicros) {
    return Stream.generate(() -> new Guest(mayBringABid, handshakeMicros)).limit(count).toList();
  }

  private List<Client> crowd(Rank rank, int count, int bytesEach) {
    return Stream.generate(() -> new Client(rank).sending(bytesEach)).limit(count).toList();
  }

  /** Returns how many milliseconds it took. */
  private long turn() {
    long start = millis();
    clients.forEach(Client::poll);
    List<Runnable> due = List.copyOf(tasks);
    tasks.clear();
    due.forEach(Runnable::run);
    intake.tick();
    nanos += 100_000;
    return millis() - start;
  }

  private void settle() {
    while (!tasks.isEmpty()) {
      turn();
    }
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(task);
  }
}
