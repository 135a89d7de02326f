package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.bidding.FlatBids;
import gavel.auction.catalogue.ImportSteps;
import gavel.auction.state.Records;
import gavel.auction.state.RetiredSale;
import gavel.auction.state.Wait;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.bids.FlatBid;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import gavel.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends requests through whichever gateway chance picks. */
final class Clients {
  private static final int STEPS_IN_FLIGHT = 4;

  final RevivalAnswers revivals = new RevivalAnswers();

  private final World world;
  private final List<Gateway> gateways;
  private int keys;
  private int unanswered;

  Clients(World world, List<Gateway> gateways) {
    this.world = world;
    this.gateways = gateways;
  }

  String newKey() {
    return "k" + ++keys;
  }

  /** Whether every request that is repeated until it is answered has been. */
  boolean isIdle() {
    return unanswered == 0;
  }

  /** Sends a command once, and returns the gateway that it went to. */
  Gateway attempt(Command command, Consumer<Outcome<ByteString>> done) {
    return attempt(command, _ -> {}, done);
  }

  /**
   * Likewise.
   *
   * @param firstContact is given the gateway if no owner has lately answered a bid in this sale
   *     from the lane that reads it, or told that lane of a lease
   */
  Gateway attempt(
      Command command, Consumer<Gateway> firstContact, Consumer<Outcome<ByteString>> done) {
    Gateway gateway = world.pick(gateways);
    var send = gateway.refusesBids && command.hasBid() ? turnAway(command) : send(command);
    if (!command.hasBid() && !isDated(command)) {
      gateway.request(send, done);
      return gateway;
    }
    String sale = command.getSale();
    gateway.request(
        (router, answer) -> {
          var run = gateway.contactsOf(router).add(sale, world.time(), gateway.cell.visitMillis());
          if (!run.answered && !router.holdsLease(sale) && !router.hasLostLease(sale)) {
            firstContact.accept(gateway);
          }
          send.accept(
              router,
              outcome -> {
                revivals.note(sale, outcome, world.time());
                run.answered |= outcome instanceof Outcome.Done;
                answer.accept(outcome);
              });
        },
        done);
    return gateway;
  }

  /** Sends a command for staff, under one key, until it is answered. */
  void staff(String sale, Command.Builder body, Consumer<Result> done) {
    insist(fromStaff(sale, body), done);
  }

  /** Likewise for a list of lots or bidders, in steps of a few rows. */
  void list(String sale, Command.Builder body, Consumer<Result> done) {
    List<ByteString> steps = ImportSteps.of(fromStaff(sale, body), world.between(1, 4));
    step(sale, steps, 0, steps.size(), done);
  }

  /** Sends some steps of a list, but never the last. */
  void abandonList(String sale, Command.Builder body, Runnable left) {
    List<ByteString> steps = ImportSteps.of(fromStaff(sale, body), 1);
    step(sale, steps, 0, world.between(1, steps.size() - 1), _ -> left.run());
  }

  /**
   * Sends the step that the sale wants and up to three more, as a gateway does, and goes on once
   * all are answered. The first and the last go alone. Each is retried by itself, so they also
   * arrive out of order.
   */
  private void step(String sale, List<ByteString> steps, int at, int end, Consumer<Result> done) {
    int room = Math.min(end, steps.size() - 1) - at;
    int together = at == 0 ? 1 : Math.clamp(room, 1, world.between(1, STEPS_IN_FLIGHT));
    List<Result> results = new ArrayList<>();
    Consumer<Result> answered =
        answer -> {
          results.add(answer);
          if (results.size() < together) {
            return;
          }
          Result result = results.stream().filter(r -> !r.hasProgress()).findFirst().orElse(answer);
          if (result.hasProgress() && result.getProgress().getNext() < end) {
            step(sale, steps, result.getProgress().getNext(), end, done);
          } else {
            done.accept(result);
          }
        };
    for (ByteString step : steps.subList(at, at + together)) {
      insist((router, answer) -> router.command(sale, step, answer), answered);
    }
  }

  Command fromStaff(String sale, Command.Builder body) {
    var actor = Messages.STAFF.toBuilder().setReason(body.getActor().getReason());
    return body.setActor(actor).setSale(sale).setKey(newKey()).build();
  }

  /** Reads a lot's confirmed view, which has no bytes if there is no such lot. */
  void view(Lot lot, Consumer<ByteString> done) {
    repeat((router, answer) -> router.confirm(lot.topic(), answer), done);
  }

  void insist(Command command, Consumer<Result> done) {
    insist(send(command), done);
  }

  void query(Query.Builder query, Consumer<Result> done) {
    ByteString bytes = query.build().toByteString();
    String sale = query.getSale();
    insist((router, answer) -> router.query(sale, bytes, answer), done);
  }

  private void insist(
      BiConsumer<Router, Consumer<Outcome<ByteString>>> request, Consumer<Result> done) {
    repeat(request, bytes -> done.accept(Messages.parse(Result.parser(), bytes)));
  }

  private void repeat(
      BiConsumer<Router, Consumer<Outcome<ByteString>>> request, Consumer<ByteString> done) {
    unanswered++;
    world
        .pick(gateways)
        .request(
            request,
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)
                  && isAnswer(bytes)) {
                done.accept(bytes);
                unanswered--;
              } else {
                world.after(
                    world.spread(10, 300),
                    () -> {
                      repeat(request, done);
                      unanswered--;
                    });
              }
            });
  }

  /** Whether a result is final, and no word to try again. */
  static boolean isAnswer(ByteString result) {
    return !result.equals(Wait.IMPORT.bytes())
        && !result.equals(Wait.OWN_STRIKE.bytes())
        && !result.equals(AuctionMachine.UNARCHIVED)
        && !result.equals(AuctionMachine.PACK_MISSING)
        && !result.equals(RetiredSale.RETRY)
        && !result.equals(RetiredSale.NO_ROOM)
        && !result.equals(AuctionMachine.AWAITING_BOOKS);
  }

  /** Sends a Command's bid as a flat record and yields its Result, as a real gateway does. */
  static void bid(Router router, ByteString command, Consumer<Outcome<ByteString>> done) {
    Command parsed = Records.parse(command.toByteArray(), Command.parser());
    ByteString bid = FlatBid.of(parsed);
    router.bid(
        parsed.getSale(),
        bid,
        outcome ->
            done.accept(
                outcome instanceof Outcome.Done<ByteString>(ByteString answer)
                    ? new Outcome.Done<>(FlatBids.result(bid, answer).toByteString())
                    : outcome));
  }

  private static BiConsumer<Router, Consumer<Outcome<ByteString>>> turnAway(Command bid) {
    return (router, done) -> {
      router.turnedAway(bid.getSale());
      done.accept(new Outcome.Failed<>(Failure.OVERLOADED));
    };
  }

  /** As a real gateway's routes are. */
  private static boolean isDated(Command command) {
    return switch (command.getBodyCase()) {
      case PAUSE, WITHDRAW, REOFFER, LOWER_RESERVE, LOWER_MAXIMUM, PUT_LOT -> true;
      default -> false;
    };
  }

  static BiConsumer<Router, Consumer<Outcome<ByteString>>> send(Command command) {
    ByteString bytes = command.toByteString();
    if (command.hasBid()) {
      return (router, done) -> bid(router, bytes, done);
    }
    if (isDated(command)) {
      return (router, done) -> router.staffCommand(command.getSale(), "", bytes, done);
    }
    return command.hasPutSale()
        ? (router, done) ->
            router.create(command.getSale(), command.getActor().getHouse(), bytes, done)
        : (router, done) -> router.command(command.getSale(), bytes, done);
  }
}
