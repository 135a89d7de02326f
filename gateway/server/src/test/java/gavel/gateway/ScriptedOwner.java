package gavel.gateway;

import com.google.protobuf.ByteString;
import gavel.ports.Link;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.bids.BidDate;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.bids.SentBids;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Watermark;
import gavel.transport.Sockets;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * An owner that a test can make late, quiet or disorderly. Its methods are for the test's thread.
 * Its timers never run, so it sends a heartbeat only when a link opens and when it resumes.
 */
final class ScriptedOwner extends StandInOwner {
  private static final Result INVALID =
      Result.newBuilder()
          .setRefusal(Refusal.newBuilder().setCode("invalid").setStatus(400))
          .build();

  /** A permit for each request that has been held back. */
  final Semaphore heldRequests = new Semaphore(0);

  /** A permit for each lane that has said that it is stopping. */
  final Semaphore farewells = new Semaphore(0);

  volatile Answer idsAnswer = Answer.getDefaultInstance();

  volatile Answer revocations = NO_REVOCATIONS;

  /** If set, the answer to every command and query. */
  volatile @Nullable Result result;

  /** If set, the answer to every query, which is then never held. */
  volatile @Nullable Result queryResult;

  /** Whether watches that only strangers want are refused. */
  volatile boolean fullForStrangers;

  volatile ByteString lastCommand = ByteString.EMPTY;

  /** When each bid says that it was read. */
  final List<Long> readTimes = new CopyOnWriteArrayList<>();

  final BlockingQueue<Watermark> watermarks = new LinkedBlockingQueue<>();

  private final List<Runnable> held = new ArrayList<>();
  private @Nullable Link lastHeard;
  private long probes;
  private boolean holding;
  private boolean quiet;
  private boolean publishing = true;
  private @Nullable Instant stoppedClock;
  private long shardAheadMillis;

  ScriptedOwner() {
    super(Sockets.loops("owner", 1, Ticker.newMockTicker()));
  }

  @Override
  public void received(Link link, Message message) {
    if (message.getWatermark().getStopping()) {
      farewells.release();
    }
    if (message.hasWatermark()) {
      watermarks.add(message.getWatermark());
    }
    if (message.getRequest().hasCommand()) {
      lastCommand = message.getRequest().getCommand();
    }
    if (message.getRequest().hasReadAt()) {
      readTimes.add(message.getRequest().getReadAt());
    }
    lastHeard = link;
    if (message.getRequest().hasBids()) {
      SentBids.read(
          message.getRequest().getBids(), (id, date, _, bid) -> answerAlone(link, id, date, bid));
    } else {
      super.received(link, message);
    }
  }

  /** So that tests can count and hold bids one by one. */
  private void answerAlone(Link link, long id, BidDate date, ByteString bid) {
    if (date.readAt() != BidDate.NONE) {
      readTimes.add(date.readAt());
    }
    lastCommand = FlatBid.read(bid).toCommand().toByteString();
    var alone = new SentBids();
    alone.add(id, date, 0, bid);
    answer(link, Request.newBuilder().setId(id).setBids(alone.take()).build());
  }

  static Topic topic(String lot) {
    return Topic.newBuilder().setSale("s").setLot(lot).build();
  }

  static LotView.Builder lot(String lot, long version) {
    return LotView.newBuilder()
        .setHouse("h")
        .setSale("s")
        .setLot(lot)
        .setVersion(version)
        .setAsk(10);
  }

  /** Changes the truth, and tells nobody. */
  void set(LotView.Builder view) {
    run(() -> lots.put(topicOf(view), view.build()));
  }

  /** Sends an update, and leaves the truth alone. */
  void push(LotView.Builder view) {
    run(() -> publish(topicOf(view), view.build()));
  }

  void change(LotView.Builder view) {
    set(view);
    push(view);
  }

  /** As a recovery may. Nobody is told. */
  void lose(String lot) {
    run(() -> lots.remove(topic(lot)));
  }

  void withholdUpdates() {
    run(() -> publishing = false);
  }

  /** As an owner that has no room to follow a lot that does not exist. */
  void forgetWatches() {
    run(() -> topics(Objects.requireNonNull(lastHeard)).clear());
  }

  /** Asks the lane that was last heard whether bidders can reach it. */
  boolean hasAWayIn() throws InterruptedException {
    long clock = loop.millis() + ++probes;
    var heartbeat = GatewayHeartbeat.newBuilder().setTime(loop.wallMillis()).setClock(clock);
    run(
        () ->
            Objects.requireNonNull(lastHeard)
                .send(Message.newBuilder().setHeartbeat(heartbeat).build()));
    Watermark answer;
    do {
      answer = watermarks.take();
    } while (answer.getHeartbeat() != clock);
    return !answer.getLeaving();
  }

  /** Tells the one lane of its lease, and returns once it has heard. */
  void state(GatewayHeartbeat.Lease lease) throws InterruptedException {
    run(() -> heartbeat(Objects.requireNonNull(lastHeard), lease));
    Watermark answer;
    do {
      answer = watermarks.take();
    } while (answer.getShardsList().stream().anyMatch(Watermark.Shard::getLeaseLost)
        != (lease == GatewayHeartbeat.Lease.LOST));
  }

  /** Sends a heartbeat, and returns the one lane's answer. */
  Watermark watermark() throws InterruptedException {
    run(
        () -> {
          watermarks.clear();
          heartbeatAll();
        });
    return watermarks.take();
  }

  void hold() {
    run(() -> holding = true);
  }

  void goQuiet() {
    run(() -> quiet = true);
    hold();
  }

  /** Stops this owner's clock at a time, and tells the gateways. */
  void heartbeatAt(Instant time) {
    heartbeatAt(time, Duration.ZERO);
  }

  void heartbeatAt(Instant time, Duration shardAhead) {
    run(
        () -> {
          shardAheadMillis = shardAhead.toMillis();
          stoppedClock = time;
          heartbeatAll();
        });
  }

  void resume() {
    run(
        () -> {
          quiet = false;
          stopHolding();
          heartbeatAll();
        });
  }

  /** As {@link #resume}, but with no heartbeat, by which the lane would correct its dates. */
  void answerHeld() {
    run(this::stopHolding);
  }

  void answerOldest() {
    run(() -> held.removeFirst().run());
  }

  private void stopHolding() {
    holding = false;
    held.forEach(Runnable::run);
    held.clear();
  }

  @Override
  void heartbeat(Link link) {
    if (stoppedClock != null) {
      var heartbeat = GatewayHeartbeat.newBuilder().setTime(stoppedClock.toEpochMilli());
      heartbeat
          .addOwnedBuilder()
          .setShard(1)
          .setFencingToken(1)
          .setFormat(FlatBid.FORMAT)
          .setTime(heartbeat.getTime() + shardAheadMillis);
      link.send(Message.newBuilder().setHeartbeat(heartbeat).build());
    } else if (!quiet) {
      super.heartbeat(link);
    }
  }

  @Override
  Answer answer(Ask ask) {
    return ask.hasClaimIds() ? idsAnswer : revocations;
  }

  @Override
  void answer(Link link, Request request) {
    Result scripted = result == null && request.hasQuery() && !holding ? INVALID : result;
    if (request.hasQuery() && queryResult != null) {
      scripted = queryResult;
    }
    if (fullForStrangers && request.getForStrangers()) {
      var reply = Reply.newBuilder().setId(request.getId()).setFencingToken(1);
      link.send(Message.newBuilder().setReply(reply.setStatus(Reply.Status.OVERLOADED)).build());
    } else if (scripted != null) {
      var reply = Reply.newBuilder().setId(request.getId()).setFencingToken(1);
      link.send(Message.newBuilder().setReply(reply.setResult(scripted.toByteString())).build());
    } else if (holding) {
      held.add(() -> super.answer(link, request));
      heldRequests.release();
    } else {
      super.answer(link, request);
    }
  }

  @Override
  void publishChanges() {
    if (publishing) {
      super.publishChanges();
    }
  }

  /** A view with a turn is of the sale's current lot. */
  private static Topic topicOf(LotView.Builder view) {
    return topic(view.getTurn() > 0 ? "" : view.getLot()).toBuilder()
        .setSale(view.getSale())
        .build();
  }

  private void run(Runnable task) {
    loop.eventLoop().submit(task).syncUninterruptibly();
  }
}
