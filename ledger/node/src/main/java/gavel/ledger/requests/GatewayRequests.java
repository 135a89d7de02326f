package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.directory.Recoveries;
import gavel.directory.Shards;
import gavel.ledger.closing.LaneLinks;
import gavel.ledger.peers.Peers;
import gavel.ledger.publishing.Publisher;
import gavel.ledger.publishing.Watches;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Policy;
import gavel.protocol.wire.Credit;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Reply.Status;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Unwatch;
import gavel.protocol.wire.Watermark;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes gateways' requests to the owners on this node, and sends back the answers. */
public final class GatewayRequests {
  private static final ByteString AWAITING_REPLICAS =
      Result.newBuilder()
          .setRefusal(
              Refusal.newBuilder()
                  .setStatus(503)
                  .setCode("recovering")
                  .setDetail(
                      "the sale is held until more ledger nodes have copied the restore; retry with the same key"))
          .build()
          .toByteString();

  private final Loop loop;
  private final Replicas replicas;
  private final Peers peers;
  private final LaneLinks lanes;
  private final Supplier<@Nullable Policy> policy;

  public GatewayRequests(
      Loop loop,
      Replicas replicas,
      Peers peers,
      LaneLinks lanes,
      Supplier<@Nullable Policy> policy) {
    this.loop = loop;
    this.policy = policy;
    this.lanes = lanes;
    this.replicas = replicas;
    this.peers = peers;
  }

  public void handle(Publisher.Gateway gateway, Request request) {
    int shard = request.getShard();
    long id = request.getId();
    Replica replica = shard == Shards.DIRECTORY ? null : replicas.get(shard);
    Owner owner = replica == null ? null : replica.owner();
    if (replica == null || owner == null || gateway.lane.isOvertaken(request)) {
      refuse(gateway, shard, Reply.newBuilder().setId(id).setStatus(Status.NOT_OWNER));
      return;
    }
    Completion answer =
        (status, result) -> {
          if (status == Status.OK) {
            reply(
                gateway,
                Reply.newBuilder()
                    .setId(id)
                    .setFencingToken(owner.fencingToken())
                    .setResult(result));
          } else {
            refuse(
                gateway, shard, Reply.newBuilder().setId(id).setStatus(status).setResult(result));
          }
        };
    switch (request.getBodyCase()) {
      case COMMAND -> {
        int voters = replica.raft().membership().getVotersCount();
        Policy known = policy.get();
        if (!Recoveries.mayBeRestored(owner.fencingToken())
            || (known != null && voters >= known.getLeastVoters())) {
          submit(gateway, owner, request, answer);
        } else if (known == null) {
          // Until this node has read the directory it cannot tell, so the gateway keeps the
          // command.
          answer.give(Status.NOT_OWNER, ByteString.EMPTY);
        } else {
          answer.give(Status.OK, AWAITING_REPLICAS);
        }
      }
      case QUERY, BODY_NOT_SET -> {
        ByteString query = request.getQuery();
        owner.read(
            readerOf(query),
            query.size(),
            () -> query.isEmpty() ? query : replica.state().machine().query(query),
            answer);
      }
      case WATCH -> watch(replica.watches(), owner, request.getWatch(), gateway, answer);
    }
  }

  private static void submit(
      Publisher.Gateway gateway, Owner owner, Request request, Completion reply) {
    Credits.Account account = null;
    Completion answer = reply;
    if (!QueueRoom.isBulk(request.getCommand())) {
      account = accountOf(gateway, owner);
      answer = account.received(reply);
    }
    long timeout = request.hasTimeoutMs() ? request.getTimeoutMs() : Deadlines.CALL;
    long doubt = request.getBeforeEcho() ? gateway.roundTripMillis : 0;
    owner.submit(
        request.getCommand(),
        request.hasReadAt() ? request.getReadAt() + doubt : Long.MAX_VALUE,
        new CommandQueue.Sender(
            account, Deadlines.queueing(timeout), owner.isBarred(gateway.lane.id())),
        request.hasPerhapsFrom() ? new Undecided.Vague(answer, request.getPerhapsFrom()) : answer);
  }

  private static Credits.Account accountOf(Publisher.Gateway gateway, Owner owner) {
    Credits.Account account = gateway.accounts.get(owner.shard());
    if (account == null || !account.isWith(owner.credits())) {
      Credit.Builder grant =
          Credit.newBuilder().setShard(owner.shard()).setFencingToken(owner.fencingToken());
      IntConsumer tell =
          commands ->
              gateway.reply(Message.newBuilder().setCredit(grant.setCommands(commands)).build());
      account = owner.credits().open(tell);
      gateway.accounts.put(owner.shard(), account);
    }
    return account;
  }

  private static Reads.Reader readerOf(ByteString bytes) {
    try {
      Query query = Query.parseFrom(bytes);
      return Reads.Reader.of(query.getSale(), query.getActor(), AuctionMachine.isList(query));
    } catch (InvalidProtocolBufferException _) {
      return Reads.Reader.NODE;
    }
  }

  /** Only a watch that is confirmed takes up room. That a lot is missing is said even with none. */
  private static void watch(
      Watches watches, Owner owner, Topic topic, Publisher.Gateway gateway, Completion answer) {
    owner.read(
        Reads.Reader.of(topic.getSale(), Actor.getDefaultInstance(), false),
        topic.getSerializedSize(),
        () -> watches.view(topic),
        (status, view) -> {
          if (status != Status.OK) {
            answer.fail(status);
          } else if (watches.areWithheld()) {
            // An older gateway reads only the status, and must try again.
            answer.give(Status.OVERLOADED, AuctionMachine.AWAITING_BOOKS);
          } else if (watches.add(topic, gateway, isMissing(topic, view))
              || isMissing(topic, view)) {
            answer.give(status, view);
          } else {
            answer.fail(Status.OVERLOADED);
          }
        });
  }

  private static boolean isMissing(Topic topic, ByteString view) {
    return view.isEmpty() && !topic.getLot().isEmpty();
  }

  public void handle(Publisher.Gateway gateway, Unwatch unwatch) {
    Replica replica = replicas.get(unwatch.getShard());
    if (replica != null) {
      replica.watches().remove(unwatch.getTopic(), gateway);
    }
  }

  public void handle(Publisher.Gateway gateway, Watermark watermark) {
    gateway.roundTripMillis = loop.millis() - watermark.getHeartbeat();
    lanes.reported(gateway.lane, watermark);
    for (Replica replica : replicas.all()) {
      Owner owner = replica.owner();
      if (owner != null && owner.awaitsWatermarks()) {
        replica.wake();
      }
    }
  }

  private void refuse(Publisher.Gateway gateway, int shard, Reply.Builder reply) {
    Replica replica = replicas.get(shard);
    String leader = replica == null ? null : replica.raft().leader();
    if (leader != null) {
      reply.setOwner(peers.node(leader));
    }
    reply(gateway, reply);
  }

  private static void reply(Publisher.Gateway gateway, Reply.Builder reply) {
    gateway.reply(Message.newBuilder().setReply(reply).build());
  }
}
