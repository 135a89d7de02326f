package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import gavel.routing.Router;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends requests through whichever gateway chance picks. */
final class Clients {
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

  void attempt(Command command, Consumer<Outcome<ByteString>> done) {
    world.pick(gateways).request(send(command), done);
  }

  /** Sends a command for staff, under one key, until it is answered. */
  void staff(String sale, Command.Builder body, Consumer<Result> done) {
    insist(send(body.setActor(Messages.STAFF).setSale(sale).setKey(newKey()).build()), done);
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
    unanswered++;
    world
        .pick(gateways)
        .request(
            request,
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
                done.accept(Messages.parse(Result.parser(), bytes));
                unanswered--;
              } else {
                world.after(
                    world.spread(10, 300),
                    () -> {
                      insist(request, done);
                      unanswered--;
                    });
              }
            });
  }

  private static BiConsumer<Router, Consumer<Outcome<ByteString>>> send(Command command) {
    ByteString bytes = command.toByteString();
    return command.hasPutSale()
        ? (router, done) -> router.create(command.getSale(), Messages.HOUSE, bytes, done)
        : (router, done) -> router.command(command.getSale(), bytes, done);
  }
}
