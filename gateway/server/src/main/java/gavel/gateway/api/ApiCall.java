package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.gateway.admission.Workers;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.ports.Deadlines;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import gavel.protocol.directory.Answer.Status;
import gavel.protocol.directory.Ask;
import gavel.routing.Failure;
import gavel.routing.Intake;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.transport.HttpHeads;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request on its way to an answer. Each step either replies or starts the next, and a {@link
 * Problem} thrown in any of them becomes the reply.
 *
 * <p>Its calls to the ledger share one deadline. Only work that is long by nature puts that off: a
 * step of an import or an erasure, a page of a long answer, and a wait for an import or a worker.
 *
 * <p>No handler runs until the call has reserved the heap that its route declares.
 */
final class ApiCall {
  private static final Logger log = LoggerFactory.getLogger(ApiCall.class);

  /** A result larger than this is decoded and rendered by a worker. */
  private static final int LANE_BYTES = 8 << 10;

  /** A body of up to this size, as every bid's is, needs no room. */
  private static final int FREE_BODY_BYTES = 16 << 10;

  /** Whoever sent the request: whom it counts against, if they are still there, and the answer. */
  record Client(
      Supplier<Object> sender, BooleanSupplier awaited, Consumer<FullHttpResponse> reply) {}

  final CallMemory.Reservation reservation;

  private final Api.Lane lane;
  private final Request request;
  private final Client client;
  private boolean hasReplied;

  /** Takes its answer in place of the client, if that is for {@link CommonReads}. */
  private @Nullable ObjLongConsumer<FullHttpResponse> forMany;

  private Runnable endTurn = () -> {};

  /**
   * Keeps closes waiting for a file of bids or a dated command, until it is routed or refused. Lots
   * have no date, so a list or file of them keeps it until it is saved or refused.
   */
  private Intake.@Nullable Hold hold;

  /** The time from which its deadline is counted, on the loop's clock. */
  private long cameAt;

  private ApiCall(Api.Lane lane, Request request, Client client) {
    this.lane = lane;
    this.request = request;
    this.client = client;
    cameAt = lane.router().cameAt();
    reservation = lane.memory().new Reservation(request.account());
  }

  static void start(Api.Lane lane, FullHttpRequest http, Client client) {
    if (http.method().equals(HttpMethod.OPTIONS)) {
      client.reply().accept(Responses.preflight());
      return;
    }
    start(lane, http, ByteBufUtil.getBytes(http.content()), client, client.sender());
  }

  /** With no {@code sender}, a bid has had its wait for keys. */
  private static void start(
      Api.Lane lane,
      HttpRequest http,
      byte[] body,
      Client client,
      @Nullable Supplier<Object> sender) {
    try {
      var request = new Request(http, body, lane.tokens());
      new ApiCall(lane, request, meetBidder(lane.router(), request, client)).begin();
    } catch (Problem problem) {
      if (sender != null && KeyWait.helps(problem) && Api.isDated(http)) {
        int bytes = HttpHeads.heapBytes(http.uri(), http.headers()) + body.length;
        Runnable verify = () -> new Request(http, body, lane.tokens());
        Runnable place = () -> start(lane, http, body, client, null);
        String token =
            Objects.requireNonNullElse(Tokens.bearer(http.headers().get("authorization")), "");
        if (lane.keyWait()
            .outlast(Api.saleOfBid(http), token, sender.get(), bytes, verify, place)) {
          return;
        }
        lane.turnedAwayUnchecked(http);
      }
      FullHttpResponse response = Api.response(problem);
      if (problem.status() == 405) {
        response.headers().set("allow", Routes.methods(Target.parse(http.uri())));
      }
      client.reply().accept(response);
    } catch (RuntimeException e) {
      client.reply().accept(failure(e));
    }
  }

  /**
   * A bidder's every request asks for the sale's lease, and every answer says if that may be lost,
   * so that the bid which follows is not the first to find out.
   */
  private static Client meetBidder(Router router, Request request, Client client) {
    if (!request.isFromBidderInSale()) {
      return request.isInSale() ? meetOther(router, request, client) : client;
    }
    router.visit(request.sale());
    Consumer<FullHttpResponse> mark =
        response -> {
          if (router.isUnfitFor(request.sale())) {
            Responses.askToReconnect(response);
            // While the ledgers may all be down, a balancer may have nowhere to send a new
            // connection.
            HttpUtil.setKeepAlive(response, !router.hasLostLease(request.sale()));
          }
        };
    return new Client(client.sender(), client.awaited(), mark.andThen(client.reply()));
  }

  /** Only the answer shows that the caller may see the sale, and by then its owner is known. */
  private static Client meetOther(Router router, Request request, Client client) {
    Consumer<FullHttpResponse> visit =
        response -> {
          if (response.status().code() >= 400) {
            return;
          }
          if (request.isFromClerkInSale()) {
            router.visitIfFar(request.sale());
          } else {
            router.noteReader(request.sale());
          }
        };
    return new Client(client.sender(), client.awaited(), visit.andThen(client.reply()));
  }

  private void begin() {
    byte[] body = request.body();
    if (request.route().takesLargeBodies()) {
      awaitRoom();
    } else if (body.length > FREE_BODY_BYTES && !reservation.take(request.route().heapFor(body))) {
      holdClosesIfDated();
      reply(Api.response(Problem.of(Failure.OVERLOADED)));
    } else if (request.isLongSave()) {
      saveInTurn();
    } else {
      try {
        handle();
      } catch (RuntimeException e) {
        endReservation();
        throw e;
      }
    }
  }

  private void handle() {
    request.route().handler().accept(this);
  }

  private void saveInTurn() {
    holdClosesIfDated();
    lane.saveTurns()
        .take(
            lane.loop(),
            request.caller().house(),
            request.body().length,
            end -> {
              endTurn = end;
              step(this::handle);
            },
            () -> reply(Api.response(Problem.of(Failure.OVERLOADED))));
  }

  private void awaitRoom() {
    if (request.route().hasRowsThatRaceEnds() && !request.flag("dry_run")) {
      hold = StaffHold.begin(lane, request.sale(), request.caller());
    }
    Runnable handle =
        () -> {
          renewDeadline();
          requireWanted(hold != null);
          handle();
        };
    byte[] body = request.body();
    Runnable start = () -> lane.loop().execute(() -> step(handle));
    if (!reservation.await(request.route().heapFor(body), body.length, start)) {
      releaseCloses(true);
      throw Problem.of(Failure.OVERLOADED);
    }
  }

  /** Throws if the client has gone, unless closes wait for what it sent. For any thread. */
  private void requireWanted(boolean holdsCloses) {
    if (!holdsCloses && !isAwaited()) {
      throw new Problem(503, "overloaded", "the client left before the request's turn came");
    }
  }

  private void endReservation() {
    if (!hasReplied) {
      hasReplied = true;
      reservation.release();
    }
  }

  /** Call before the request first waits in this gateway. */
  private void holdClosesIfDated() {
    if (hold == null && request.route().isDated()) {
      hold = StaffHold.begin(lane, request.sale(), request.caller());
    }
  }

  void releaseCloses(boolean turnedAway) {
    if (hold != null && turnedAway) {
      hold.turnAway();
    } else if (hold != null) {
      hold.release();
    }
  }

  Api.Lane lane() {
    return lane;
  }

  Request request() {
    return request;
  }

  void reply(FullHttpResponse response) {
    endReservation();
    if (forMany != null) {
      forMany.accept(response, cameAt);
      return;
    }
    releaseCloses(StaffHold.earnsTime(response));
    endTurn.run();
    if (response.status().code() < 300 && request.showsSale() && lane.router().isConnected()) {
      response.headers().set("server-time", lane.router().serverTime(request.sale()));
    }
    Failure withheld = response.status().code() < 400 ? request.whyWithhold(lane.router()) : null;
    if (withheld != null) {
      response.release();
    }
    client.reply().accept(withheld == null ? response : Api.response(Problem.of(withheld)));
  }

  /** Takes room, until the reply, for one more part of a long answer that somebody still awaits. */
  void gather(long bytes) {
    if (!isAwaited() || !reservation.take(bytes)) {
      throw new Problem(503, "overloaded", "this gateway is making too many long answers");
    }
    renewDeadline();
  }

  Object sender() {
    return client.sender().get();
  }

  boolean isAwaited() {
    return forMany != null || client.awaited().getAsBoolean();
  }

  void renewDeadline() {
    cameAt = lane.loop().millis();
  }

  boolean isOverdue() {
    return lane.loop().millis() - cameAt >= Deadlines.CALL;
  }

  /** Makes a call to the ledger, within the request's deadline. */
  void route(Consumer<Router> call) {
    Router router = lane.router();
    router.since(cameAt, () -> request.onItsBehalf(router, () -> call.accept(router)));
  }

  /** Commits a command, and replies with its refusal or else with what {@code render} makes. */
  void command(Command command, Function<Result, FullHttpResponse> render) {
    ByteString bytes = command.toByteString();
    if (!request.route().isDated()) {
      commit(bytes, rendering(render));
    } else if (hold == null) {
      commitDated(bytes, rendering(render));
    } else {
      hold.resume(() -> commitDated(bytes, rendering(render)));
    }
  }

  private void commitDated(ByteString command, Consumer<Outcome<ByteString>> next) {
    outlast(
        (router, done) -> router.staffCommand(request.sale(), request.callerName(), command, done),
        next);
  }

  /** Makes a call to the ledger, and repeats it for as long as the sale is busy. */
  private void outlast(
      BiConsumer<Router, Consumer<Outcome<ByteString>>> call, Consumer<Outcome<ByteString>> next) {
    ImportWait.outlast(
        lane.loop(), done -> route(router -> call.accept(router, done)), this::renewDeadline, next);
  }

  /** Places a bid, if its bidder is within their rate, and replies with its answer. */
  void bid(BidRequest bid) {
    Consumer<Outcome<ByteString>> done =
        then(
            answer -> {
              var rendered = Bids.body(bid, answer);
              reply(Responses.json(rendered.status(), rendered.json()));
            });
    lane.bids().place(request.caller(), bid, null, done);
  }

  /** As {@link #command}, for a clerk's bid, which no lot closes without. */
  void bidForClient(Command bid, Function<Result, FullHttpResponse> render) {
    commitBid(bid.toByteString(), rendering(render));
  }

  /**
   * As {@link #send}, for a part of a file. If its rows are bids, each part is dated as the file
   * is, and closes wait until the last has been routed.
   */
  void sendPart(ByteString command, boolean isLast, Consumer<Outcome<ByteString>> next) {
    if (hold == null) {
      send(command, next);
      return;
    }
    renewDeadline();
    if (isLast) {
      hold.resume(() -> commitBid(command, next));
    } else {
      hold.resumeAndKeep(() -> commitBid(command, next));
    }
  }

  private void commitBid(ByteString command, Consumer<Outcome<ByteString>> next) {
    outlast(
        (router, done) -> router.bid(request.sale(), request.callerName(), command, done), next);
  }

  /** As {@link #command}, for one that may be the sale's first. */
  void create(Command command, Function<Result, FullHttpResponse> render) {
    Runnable unplaced = () -> command(command, render);
    Runnable placed =
        () ->
            HouseShards.prepare(
                this,
                request.sale(),
                request.caller().house(),
                HomeRoutes.ofSale(request),
                () -> placeAndSend(command, render));
    SaleClaim.check(
        this,
        // A save that names a revision makes no sale, and a place would bind the house's home.
        command.getBasedOn() == 0 ? placed : unplaced,
        () -> withSale(sale -> placeAndSend(guarded(command, sale), render)),
        unplaced);
  }

  /** A sale has no revision until its shard can read the mark. */
  private static Command guarded(Command putSale, SaleView sale) {
    return putSale.toBuilder().setGuardsLimits(sale.getRevision() != 0).build();
  }

  private void placeAndSend(Command command, Function<Result, FullHttpResponse> render) {
    String house = command.getActor().getHouse();
    List<String> home = HomeRoutes.ofSale(request);
    outlast(
        (router, done) -> router.create(request.sale(), house, home, command.toByteString(), done),
        rendering(render));
  }

  /** Commits a command that has a deadline of its own, and leaves its outcome to the caller. */
  void send(ByteString command, Consumer<Outcome<ByteString>> next) {
    renewDeadline();
    commit(
        command,
        outcome -> {
          renewDeadline();
          next.accept(outcome);
        });
  }

  private void commit(ByteString command, Consumer<Outcome<ByteString>> next) {
    outlast(
        (router, done) -> router.command(request.sale(), request.callerName(), command, done),
        next);
  }

  /** Asks a query, and leaves its outcome to the caller. */
  void fetch(Query query, Consumer<Outcome<ByteString>> next) {
    var attempts = new int[1];
    outlast(
        (router, done) -> {
          // An import could otherwise keep any number of abandoned calls waiting.
          if (attempts[0]++ > 0 && hold == null && !isAwaited()) {
            done.accept(new Outcome.Failed<>(Failure.OVERLOADED));
          } else {
            router.query(query.getSale(), query.toByteString(), done);
          }
        },
        next);
  }

  // Never on a worker: a full queue would say "not recorded" of a command that was.
  private Consumer<Outcome<ByteString>> rendering(Function<Result, FullHttpResponse> render) {
    return then(bytes -> reply(respond(Bids.result(bytes), render)));
  }

  /** Asks a query, and replies with its refusal or else with what {@code render} makes. */
  void query(Query.Builder query, Function<Result, FullHttpResponse> render) {
    read(query, result -> respond(result, render), this::reply);
  }

  /**
   * As {@link #query}, for one that tells all but staff the same. It may be shared with others who
   * ask at once, and a cache may keep the answer, if it asks each time whether that still holds.
   */
  void publicQuery(Query.Builder query, Function<Result, FullHttpResponse> render) {
    if (query.hasActor() && query.getActor().getRole() != Actor.Role.BIDDER) {
      query(query, render);
      return;
    }
    // The house stays, since an owner shares its time by house.
    Query page =
        query.clone().setActor(Actor.newBuilder().setHouse(query.getActor().getHouse())).build();
    CommonReads.Read read =
        (from, done) -> {
          var common = new ApiCall(lane, request, client);
          common.forMany = done;
          common.cameAt = Math.max(cameAt, from);
          common.step(() -> common.query(query, render.andThen(Responses::tagged)));
        };
    Consumer<FullHttpResponse> reply = response -> reply(Responses.unlessHeld(response, request));
    lane.commonReads().ask(page, new CommonReads.Asker(read, reply));
  }

  /** Asks a query and carries on with what {@code digest}, perhaps on a worker, makes of it. */
  <T> void read(Query.Builder query, Function<Result, T> digest, Consumer<T> next) {
    Consumer<ByteString> digesting =
        bytes -> {
          if (bytes.size() > LANE_BYTES) {
            offLane(() -> digest.apply(Bids.result(bytes)), next);
          } else {
            next.accept(digest.apply(Bids.result(bytes)));
          }
        };
    fetch(query.build(), then(digesting));
  }

  /** Carries on with the sale, if it is the caller's house's. */
  void withSale(Consumer<SaleView> next) {
    read(
        request.query(Query.Kind.SUMMARY),
        result -> unrefused(result).getSummary().getSale(),
        next);
  }

  /**
   * The same for a command that must wait for a strike or an import at the owner, which knows whose
   * ends to keep open for it. Use only the terms and the revision.
   */
  void withTerms(Consumer<SaleView> next) {
    holdClosesIfDated();
    SaleClaim.peek(this, next, () -> withSale(next));
  }

  /** Carries on with the directory's answer. */
  void ask(Ask ask, Consumer<gavel.protocol.directory.Answer> next) {
    lane.router()
        .ask(
            ask,
            then(
                answer -> {
                  if (answer.getStatus() == Status.REFUSED) {
                    throw answer.getOverloaded() ? Problem.of(Failure.OVERLOADED) : notUpgraded();
                  }
                  if (answer.getStatus() != Status.OK) {
                    throw Problem.of(Failure.NO_QUORUM);
                  }
                  next.accept(answer);
                }));
  }

  /** Throws a query's refusal. */
  static Result unrefused(Result result) {
    if (result.hasRefusal()) {
      var refusal = result.getRefusal();
      throw new Problem(refusal.getStatus(), refusal.getCode(), Problem.detailOf(refusal));
    }
    return result;
  }

  private static Problem notUpgraded() {
    return new Problem(503, "upgrading", "this must wait until the ledgers have been upgraded");
  }

  /** Does slow work on a worker, unless the client leaves first, then carries on on the lane. */
  <T> void offLane(Supplier<T> work, Consumer<T> next) {
    offLane(lane.workers(), work, next);
  }

  <T> void offLane(Workers workers, Supplier<T> work, Consumer<T> next) {
    long spent = lane.loop().millis() - cameAt;
    Consumer<T> resume =
        value -> {
          cameAt = lane.loop().millis() - spent;
          step(() -> next.accept(value));
        };
    boolean holdsCloses = hold != null;
    beside(
        workers,
        () -> {
          try {
            requireWanted(holdsCloses);
            T value = work.get();
            lane.loop().execute(() -> resume.accept(value));
          } catch (RuntimeException e) {
            lane.loop().execute(() -> reply(failure(e)));
          }
        });
  }

  /** Starts work that the reply need not await. It keeps the call's reservation until it ends. */
  void beside(Workers workers, Runnable work) {
    Runnable job =
        () -> {
          try {
            work.run();
          } finally {
            lane.loop().execute(reservation::release);
          }
        };
    boolean isBySender = reservation.account.isPublic() && forMany == null;
    if (!workers.submit(isBySender ? sender() : reservation.account, job)) {
      throw Problem.of(Failure.OVERLOADED);
    }
    reservation.retain();
  }

  /** A callback for the router that replies with any failure, and otherwise carries on. */
  <T> Consumer<Outcome<T>> then(Consumer<T> next) {
    return outcome -> {
      switch (outcome) {
        case Outcome.Done<T>(T value) -> step(() -> next.accept(value));
        case Outcome.Failed<T>(Failure why) -> reply(Api.response(Problem.of(why)));
      }
    };
  }

  /** Runs a step, and replies with whatever it throws. */
  void step(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      reply(failure(e));
    }
  }

  /** The refusal, or else what {@code render} makes. */
  static FullHttpResponse respond(Result result, Function<Result, FullHttpResponse> render) {
    return result.hasRefusal()
        ? Responses.of(RenderedAnswer.of(result.getRefusal()))
        : render.apply(result);
  }

  private static FullHttpResponse failure(RuntimeException e) {
    if (e instanceof Problem problem) {
      return Api.response(problem);
    }
    log.error("A request failed", e);
    return Api.response(new Problem(500, "internal", "the gateway failed; its log says how"));
  }
}
