package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.auction.query.LongPages;
import gavel.directory.Recoveries;
import gavel.ledger.closing.Undecided;
import gavel.ledger.lanes.ArrivedBids;
import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.owning.DiskShares;
import gavel.ledger.peers.Peers;
import gavel.ledger.proposing.CommandQueue;
import gavel.ledger.proposing.Completion;
import gavel.ledger.proposing.ConfirmedReads;
import gavel.ledger.proposing.Credits;
import gavel.ledger.proposing.QueueRoom;
import gavel.ledger.publishing.Publisher;
import gavel.ledger.publishing.Watches;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ports.ByteTurns;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.StateMachine;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.bids.BidDate;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.bids.SentBids;
import gavel.protocol.directory.Policy;
import gavel.protocol.wire.Credit;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Reply.Status;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Unwatch;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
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

  /** A read that finds a pack missing has it fetched, and looks again so many times. */
  private static final int PACK_LOOKS = 20;

  private static final long PACK_LOOK_NANOS = 50_000_000;

  /** Three steps of an import, or one of the largest lots. */
  private static final int RUNNING_LONG_BYTES = 192 << 10;

  /** After a slow one, for the bids that have gathered behind it. */
  private static final int REST_MILLIS = 250;

  /** A bid waits for every long command that is logged before it, so the rest wait here. */
  private final ByteTurns longCommands =
      new ByteTurns(RUNNING_LONG_BYTES, (int) QueueRoom.MAX_BULK_BYTES, REST_MILLIS);

  private final Loop loop;
  private final Replicas replicas;
  private final DiskShares diskShares;
  private final Peers peers;
  private final LongReads longReads;
  private final Supplier<@Nullable Policy> policy;

  public GatewayRequests(
      Loop loop,
      Replicas replicas,
      DiskShares diskShares,
      Peers peers,
      Supplier<@Nullable Policy> policy) {
    this.loop = loop;
    this.policy = policy;
    this.replicas = replicas;
    this.diskShares = diskShares;
    this.peers = peers;
    longReads = new LongReads(loop);
  }

  /** Returns how many requests it was. */
  public int handle(Publisher.Gateway gateway, Request request) {
    gateway.lane.requests++;
    int shard = request.getShard();
    Replica replica = replicas.get(shard);
    AuctionOwner owner = AuctionOwner.of(replica);
    if (replica == null || owner == null || gateway.lane.isOvertaken(request)) {
      return disown(gateway, request);
    }
    Completion answer = alone(gateway, owner, request.getId());
    switch (request.getBodyCase()) {
      case COMMAND, BIDS -> {
        Policy known = policy.get();
        boolean restored = Recoveries.mayBeRestored(owner.fencingToken());
        if (restored && known == null) {
          // Until this node has read the directory it cannot tell, so the gateway keeps it.
          return disown(gateway, request);
        }
        if (restored
            && known != null
            && replica.raft().membership().getVotersCount() < known.getLeastVoters()) {
          return forEachId(
              request, id -> alone(gateway, owner, id).give(Status.OK, AWAITING_REPLICAS));
        }
        if (request.hasBids()) {
          return submitBids(gateway, owner, request);
        }
        if (owner.isEstablished() && diskShares.refuses(replica, request.getCommand())) {
          answer.give(Status.OK, DiskShares.REFUSAL);
        } else {
          submitCommand(gateway, owner, request, answer);
        }
      }
      case QUERY, BODY_NOT_SET ->
          awaitingPacks(
              again -> query(replica, owner, request.getQuery(), again), answer, PACK_LOOKS);
      case QUERIES -> {
        queries(gateway, replica, owner, request);
        return request.getQueries().getIdsCount();
      }
      case WATCH ->
          awaitingPacks(again -> watch(owner, request, gateway, again), answer, PACK_LOOKS);
    }
    return 1;
  }

  private void submitCommand(
      Publisher.Gateway gateway, AuctionOwner owner, Request request, Completion reply) {
    ByteString command = request.getCommand();
    long timeout = request.hasTimeoutMs() ? request.getTimeoutMs() : Deadlines.CALL;
    Completion answer =
        request.hasReadAt()
            ? reply
            : owner.archivedAnswers().of(command, Deadlines.queueing(timeout), reply);
    boolean isLong = QueueRoom.isBulk(command);
    var submitter = new Submitter(gateway, owner, isLong ? null : accountOf(gateway, owner));
    if (!isLong || (request.hasReadAt() && isFileOfBids(command))) {
      submitter.submit(command, BidDate.of(request), timeout, answer);
      return;
    }
    longCommands.take(
        loop,
        command.size(),
        Deadlines.queueing(timeout),
        endTurn -> {
          Completion ending =
              (status, result) -> {
                endTurn.run();
                answer.give(status, result);
              };
          if (gateway.lane.isOvertaken(request)) {
            ending.fail(Status.NOT_OWNER);
          } else {
            submitter.submit(command, BidDate.of(request), timeout, ending);
          }
        },
        () -> answer.fail(Status.OVERLOADED));
  }

  private static boolean isFileOfBids(ByteString command) {
    try {
      return Command.parseFrom(command).hasClientBids();
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  private int submitBids(Publisher.Gateway gateway, AuctionOwner owner, Request request) {
    if (owner.format() < FlatBid.FORMAT) {
      // They were meant for an earlier owner here, whose step to that format was lost.
      return disown(gateway, request);
    }
    var submitter = new Submitter(gateway, owner, accountOf(gateway, owner));
    return SentBids.read(
        request.getBids(),
        (id, date, timeout, bid) ->
            submitter.submit(
                bid,
                date,
                timeout,
                (status, result) -> {
                  if (status == Status.OK) {
                    owner.replies().add(gateway, id, result);
                  } else {
                    alone(gateway, owner, id).give(status, result);
                  }
                }));
  }

  /** Hands an owner the commands of one message. */
  private static final class Submitter {
    private final AuctionOwner owner;
    private final long lane;
    private final long roundTripMillis;
    private final CommandQueue.Sender usual;
    private final ArrivedBids arrived;

    Submitter(Publisher.Gateway gateway, AuctionOwner owner, Credits.@Nullable Account account) {
      this.owner = owner;
      lane = gateway.lane.id();
      arrived = gateway.lane.arrived(owner.shard());
      roundTripMillis = gateway.roundTripMillis;
      usual =
          new CommandQueue.Sender(
              account, Deadlines.queueing(Deadlines.CALL), owner.isBarred(lane));
    }

    void submit(ByteString command, BidDate date, long timeout, Completion reply) {
      Credits.Account account = usual.account();
      Completion answer = followed(date, account == null ? reply : account.received(reply));
      long doubt = date.beforeEcho() ? roundTripMillis : 0;
      owner.submit(
          command,
          date.readAt() == BidDate.NONE ? Long.MAX_VALUE : date.readAt() + doubt,
          timeout == Deadlines.CALL
              ? usual
              : new CommandQueue.Sender(account, Deadlines.queueing(timeout), usual.barred()),
          date.perhapsFrom() == BidDate.NONE
              ? answer
              : new Undecided.Vague(answer, date.perhapsFrom(), lane));
    }

    private Completion followed(BidDate date, Completion answer) {
      if (date.readAt() == BidDate.NONE) {
        return answer;
      }
      long from = date.perhapsFrom() == BidDate.NONE ? date.readAt() : date.perhapsFrom();
      arrived.came(from);
      return (status, result) -> {
        arrived.answered(from);
        answer.give(status, result);
      };
    }
  }

  /** Answers with a reply of its own. */
  private Completion alone(Publisher.Gateway gateway, AuctionOwner owner, long id) {
    return (status, result) -> {
      var reply = Reply.newBuilder().setId(id).setStatus(status).setResult(result);
      if (status == Status.OK) {
        confirm(gateway, owner, reply);
      } else {
        refuse(gateway, owner.shard(), reply);
      }
    };
  }

  private static void confirm(Publisher.Gateway gateway, AuctionOwner owner, Reply.Builder reply) {
    reply(
        gateway,
        reply.setFencingToken(owner.fencingToken()).setStamp(owner.proposer().lastStamp()));
  }

  private int disown(Publisher.Gateway gateway, Request request) {
    var reply = Reply.newBuilder().setStatus(Status.NOT_OWNER);
    return forEachId(request, id -> refuse(gateway, request.getShard(), reply.setId(id)));
  }

  private static int forEachId(Request request, LongConsumer action) {
    if (request.hasBids()) {
      return SentBids.read(request.getBids(), (id, _, _, _) -> action.accept(id));
    }
    if (request.hasQueries()) {
      request.getQueries().getIdsList().forEach(action::accept);
      return request.getQueries().getIdsCount();
    }
    action.accept(request.getId());
    return 1;
  }

  private static Credits.Account accountOf(Publisher.Gateway gateway, AuctionOwner owner) {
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

  private void awaitingPacks(Consumer<Completion> read, Completion answer, int looks) {
    read.accept(
        (status, result) -> {
          if (looks > 0 && result.equals(AuctionMachine.PACK_MISSING)) {
            loop.schedule(PACK_LOOK_NANOS, () -> awaitingPacks(read, answer, looks - 1));
          } else {
            answer.give(status, result);
          }
        });
  }

  private void query(Replica replica, AuctionOwner owner, ByteString bytes, Completion answer) {
    Query query = Queries.parseOrBlank(bytes);
    var reader =
        ConfirmedReads.Reader.of(query.getSale(), query.getActor(), AuctionMachine.isList(query));
    StateMachine machine = replica.state().machine();
    if (!LongPages.mayBeLong(query)) {
      owner
          .proposer()
          .read(
              reader,
              bytes.size(),
              () -> bytes.isEmpty() ? bytes : Queries.resultOrRefusal(() -> machine.query(bytes)),
              answer);
      return;
    }
    owner
        .proposer()
        .read(
            reader,
            bytes.size(),
            () -> Queries.resultOrRefusal(() -> LongPages.ifShort(machine, query)),
            (status, page) -> {
              if (status == Status.OK && page.isEmpty()) {
                longReads.add(new LongReads.Read(reader, replica, owner, bytes, answer));
              } else {
                answer.give(status, page);
              }
            });
  }

  private void queries(
      Publisher.Gateway gateway, Replica replica, AuctionOwner owner, Request request) {
    BatchedReads.read(
        request.getQueries(),
        owner.proposer(),
        replica.state().machine(),
        (id, bytes) ->
            awaitingPacks(
                again -> query(replica, owner, bytes, again),
                alone(gateway, owner, id),
                PACK_LOOKS),
        (status, answers) -> {
          if (status == Status.OK) {
            confirm(gateway, owner, Reply.newBuilder().setAnswers(answers));
          } else {
            forEachId(request, id -> alone(gateway, owner, id).fail(status));
          }
        });
  }

  /** Only a watch that is confirmed takes up room. That a lot is missing is said even with none. */
  private static void watch(
      AuctionOwner owner, Request request, Publisher.Gateway gateway, Completion answer) {
    Watches watches = owner.watches();
    Topic topic = request.getWatch();
    owner
        .proposer()
        .read(
            ConfirmedReads.Reader.of(topic.getSale(), Actor.getDefaultInstance(), false),
            topic.getSerializedSize(),
            () -> watches.view(topic),
            (status, view) -> {
              if (status != Status.OK) {
                answer.fail(status);
              } else if (view.equals(AuctionMachine.PACK_MISSING)) {
                answer.give(Status.OVERLOADED, view);
              } else if (watches.areWithheld(topic.getSale())) {
                // An older gateway reads only the status, and must try again.
                answer.give(Status.OVERLOADED, AuctionMachine.AWAITING_BOOKS);
              } else if (watches.add(
                      topic, gateway, isMissing(topic, view), request.getForStrangers())
                  || isMissing(topic, view)) {
                boolean caughtUp = request.getCatchUp() && watches.catchUp(gateway);
                var reply = Reply.newBuilder().setId(request.getId()).setResult(view);
                confirm(gateway, owner, reply.setCaughtUp(caughtUp));
              } else {
                answer.fail(Status.OVERLOADED);
              }
            });
  }

  private static boolean isMissing(Topic topic, ByteString view) {
    return view.isEmpty() && !topic.getLot().isEmpty();
  }

  public void handle(Publisher.Gateway gateway, Unwatch unwatch) {
    AuctionOwner owner = AuctionOwner.of(replicas.get(unwatch.getShard()));
    if (owner != null) {
      owner.watches().remove(unwatch.getTopic(), gateway);
    }
  }

  /** Gives a turn to each owner that a new watermark may let close a lot. */
  public void watermarkCame() {
    for (Replica replica : replicas.all()) {
      if (replica.owner() instanceof AuctionOwner owner && owner.awaitsWatermarks()) {
        replica.wake();
      }
    }
  }

  private void refuse(Publisher.Gateway gateway, int shard, Reply.Builder reply) {
    gateway.lane.arrived(shard).sentBack(loop.millis());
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
