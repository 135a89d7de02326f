package gavel.gateway;

import gavel.auction.bidding.FlatBids;
import gavel.auction.bidding.Outcome;
import gavel.auction.state.Code;
import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.auction.LotView;
import gavel.protocol.bids.BidAnswers;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.bids.SentBids;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Facts;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Update;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Plays a shard's owner: a real link on loopback, and lots that live in memory and go to the
 * highest bid.
 */
class StandInOwner implements Link.Listener, AutoCloseable {
  static final Answer NO_REVOCATIONS =
      Answer.newBuilder().setFacts(Facts.getDefaultInstance()).build();

  private static final String NAME = "stand-in";

  final NettyLoop loop;
  final Map<Topic, LotView> lots = new HashMap<>();

  private final EventLoopGroup thread;
  private final Map<Link, Set<Topic>> links = new HashMap<>();
  private final Set<Topic> changed = new HashSet<>();
  private final FlatBids flat = new FlatBids();
  private volatile Node node = Node.getDefaultInstance();

  StandInOwner() {
    this(Sockets.loops(NAME, 1));
  }

  StandInOwner(EventLoopGroup thread) {
    this.thread = thread;
    loop = new NettyLoop(thread.next());
  }

  /** Returns the host:port. */
  String listen(String secret) throws IOException {
    var network = new NettyNetwork(loop, new Identity(NAME, Link.Role.LEDGER, "", List.of(secret)));
    InetSocketAddress bound =
        network.listen(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), this);
    node = Node.newBuilder().setName(NAME).setAddress("127.0.0.1:" + bound.getPort()).build();
    loop.execute(() -> loop.every(200, this::heartbeatAll));
    return node.getAddress();
  }

  @Override
  public void opened(Link link) {
    links.put(link, new HashSet<>());
    heartbeat(link);
  }

  @Override
  public void received(Link link, Message message) {
    switch (message.getBodyCase()) {
      case LOCATE -> {
        var found = Located.newBuilder().setId(message.getLocate().getId()).setShard(1);
        link.send(Message.newBuilder().setLocated(found.addReplicas(node)).build());
      }
      case REQUEST -> answer(link, message.getRequest());
      case CONTROL -> {
        var control = Control.newBuilder().setId(message.getControl().getId());
        control.setAnswer(answer(message.getControl().getAsk()));
        link.send(Message.newBuilder().setControl(control).build());
      }
      case UNWATCH -> topics(link).remove(message.getUnwatch().getTopic());
      default -> {}
    }
  }

  @Override
  public void closed(Link link) {
    links.remove(link);
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  void heartbeatAll() {
    links.keySet().forEach(this::heartbeat);
  }

  void heartbeat(Link link) {
    heartbeat(link, GatewayHeartbeat.Lease.HELD);
  }

  void heartbeat(Link link, GatewayHeartbeat.Lease lease) {
    long now = loop.wallMillis();
    var owned =
        GatewayHeartbeat.Owned.newBuilder()
            .setShard(1)
            .setFencingToken(1)
            .setFormat(Release.FORMAT)
            .setTime(now)
            .addReplicas(node);
    var heartbeat =
        GatewayHeartbeat.newBuilder()
            .setNode(NAME)
            .setTime(now)
            .setClock(loop.millis())
            .addOwned(owned.setLease(lease));
    link.send(Message.newBuilder().setHeartbeat(heartbeat).build());
  }

  /** As a directory that has nothing to tell. */
  Answer answer(Ask ask) {
    return ask.hasListRevocations() ? NO_REVOCATIONS : Answer.getDefaultInstance();
  }

  void answer(Link link, Request request) {
    var reply = Reply.newBuilder().setId(request.getId()).setFencingToken(1);
    if (request.hasWatch()) {
      topics(link).add(request.getWatch());
      reply.setResult(
          lots.getOrDefault(request.getWatch(), LotView.getDefaultInstance()).toByteString());
    } else if (request.hasBids()) {
      var answers = new BidAnswers();
      SentBids.read(
          request.getBids(),
          (id, _, _, bid) -> answers.add(id, flat.encode(decide(FlatBid.read(bid)))));
      reply.setAnswers(answers.finish());
    }
    link.send(Message.newBuilder().setReply(reply).build());
  }

  void publish(Topic topic, LotView view) {
    var update = Update.newBuilder().setShard(1).setFencingToken(1).setTopic(topic);
    var message = Message.newBuilder().setUpdate(update.setView(view.toByteString())).build();
    links.forEach(
        (link, topics) -> {
          if (topics.contains(topic)) {
            link.send(message);
          }
        });
  }

  void publishChanges() {
    changed.forEach(
        topic -> publish(topic, lots.getOrDefault(topic, LotView.getDefaultInstance())));
    changed.clear();
  }

  Set<Topic> topics(Link link) {
    return links.getOrDefault(link, new HashSet<>());
  }

  private Outcome decide(FlatBid bid) {
    var topic = Topic.newBuilder().setSale(bid.sale()).setLot(bid.lot()).build();
    LotView lot = lots.getOrDefault(topic, LotView.getDefaultInstance());
    var outcome = new Outcome();
    outcome.at = loop.wallMillis();
    outcome.version = lot.getVersion();
    outcome.endsAt = lot.getEndsAt();
    if (bid.amount() < lot.getAsk()) {
      outcome.code = Code.TOO_LOW.word();
      outcome.ask = lot.getAsk();
      outcome.currency = "GBP";
      return outcome;
    }
    outcome.version++;
    outcome.serial = outcome.version;
    outcome.leading = true;
    outcome.price = bid.amount();
    lots.put(
        topic,
        lot.toBuilder()
            .setVersion(outcome.version)
            .setPrice(bid.amount())
            .setAsk(bid.amount() + 1)
            .setBids(lot.getBids() + 1)
            .setLeader(bid.bidder())
            .build());
    if (changed.isEmpty()) {
      loop.execute(this::publishChanges);
    }
    changed.add(topic);
    return outcome;
  }
}
