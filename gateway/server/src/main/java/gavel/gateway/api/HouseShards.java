package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HousePage;
import gavel.protocol.house.HouseProgress;
import gavel.protocol.house.ReadHouse;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** Reads of a whole house, from the directory and from the shards that have its sales. */
final class HouseShards {
  private static final long LOOK_MILLIS = 25;

  /** How long shards may be at work on an erasure before its sender is told to retry. */
  private static final long ERASING_MILLIS = 10_000;

  private HouseShards() {}

  static void read(ApiCall call, ReadHouse.Builder read, Consumer<HousePage> next) {
    call.ask(ask(call, read), answer -> next.accept(answer.getHouse()));
  }

  /** Lists the house's shards, or none if the directory does not answer. */
  static void tryToList(ApiCall call, Consumer<HousePage> next) {
    call.lane()
        .router()
        .ask(
            ask(call, ReadHouse.newBuilder()),
            outcome ->
                next.accept(
                    outcome instanceof Outcome.Done<Answer>(Answer answer)
                        ? answer.getHouse()
                        : HousePage.getDefaultInstance()));
  }

  /** Asks each shard how its copy stands. One that does not answer counts as failing. */
  static void progress(ApiCall call, HousePage house, Consumer<List<HouseProgress>> next) {
    List<HouseProgress> answers = new ArrayList<>();
    Runnable oneDone = afterAll(call, house.getShardsCount(), () -> next.accept(answers));
    for (HousePage.Shard shard : house.getShardsList()) {
      call.fetch(
          query(call, shard.getSale(), Query.Kind.HOUSE).build(),
          outcome -> {
            Result result = resultOf(outcome);
            answers.add(result.hasHouse() ? result.getHouse() : silent(shard));
            oneDone.run();
          });
    }
  }

  private static HouseProgress silent(HousePage.Shard shard) {
    String why =
        "the ledgers of sale %s do not answer, so some calls may be stuck and uncounted"
            .formatted(shard.getSale());
    return HouseProgress.newBuilder()
        .setAccountsFailure(why)
        .addBacklogs(HouseProgress.Backlog.newBuilder().setFailure(why))
        .build();
  }

  /** Carries on once every shard has copied a change, and has done any erasure that it asks for. */
  static void awaitChange(ApiCall call, HousePage house, HouseChange change, Runnable next) {
    String erased = change.getBidder().getErases() ? change.getBidder().getBidder() : "";
    var wait = new Wait(call, change.getHouse(), change.getRevision(), erased, notEverywhereYet());
    wait.start(house.getShardsList().stream().map(HousePage.Shard::getSale).toList(), next);
  }

  /**
   * Gives a shard to a sale that is yet to be made, and carries on once that has all that the house
   * has said. A change that comes later finds the sale in the directory, and waits for this shard.
   */
  static void prepare(ApiCall call, String sale, String house, List<String> home, Runnable next) {
    Ask read = Ask.newBuilder().setReadHouse(ReadHouse.newBuilder().setHouse(house)).build();
    Consumer<Answer> awaitCopy =
        answer -> {
          if (answer.getStatus() != Answer.Status.OK) {
            throw Problem.of(Failure.NO_QUORUM);
          }
          long revision = answer.getHouse().getRevision();
          var behind =
              new Problem(
                  503,
                  "no_quorum",
                  "its ledgers have yet to copy the house's bars and settings; try again");
          new Wait(call, house, revision, "", behind)
              .start(revision == 0 ? List.of() : List.of(sale), next);
        };
    Consumer<Outcome<ByteString>> readHouse =
        call.then(_ -> call.route(router -> router.ask(read, call.then(awaitCopy))));
    String salt = UUID.randomUUID().toString();
    call.route(router -> router.place(sale, house, home, salt, readHouse));
  }

  /** Asks how a shard's copy of the house stands. It is the gateway's question, whoever calls. */
  static Query.Builder progressOf(String house, String sale) {
    var viewer =
        Actor.newBuilder().setHouse(house).setSubject("gateway").setRole(Actor.Role.VIEWER);
    return Query.newBuilder().setActor(viewer).setSale(sale).setKind(Query.Kind.HOUSE);
  }

  static Problem notEverywhereYet() {
    return new Problem(
        503,
        "outcome_unknown",
        "it is recorded, but is not in every sale or the archive yet; retry with the same key");
  }

  static Query.Builder query(ApiCall call, String sale, Query.Kind kind) {
    return Query.newBuilder().setActor(call.request().caller().actor()).setSale(sale).setKind(kind);
  }

  private static Ask ask(ApiCall call, ReadHouse.Builder read) {
    return Ask.newBuilder().setReadHouse(read.setHouse(call.request().caller().house())).build();
  }

  /** Empty if there was no answer. */
  static Result resultOf(Outcome<ByteString> outcome) {
    return outcome instanceof Outcome.Done<ByteString>(ByteString bytes)
        ? Bids.result(bytes)
        : Result.getDefaultInstance();
  }

  /** What to run for each of so many answers. The last, or none if there are none, carries on. */
  private static Runnable afterAll(ApiCall call, int count, Runnable next) {
    int[] left = {count};
    if (count == 0) {
      call.step(next);
    }
    return () -> {
      if (--left[0] == 0) {
        call.step(next);
      }
    };
  }

  private static final class Wait {
    private final ApiCall call;
    private final String house;
    private final long revision;
    private final String erased;
    private final Problem ifBehind;
    private final long erasingUntil;
    private boolean behind;

    Wait(ApiCall call, String house, long revision, String erased, Problem ifBehind) {
      this.house = house;
      this.ifBehind = ifBehind;
      this.call = call;
      this.revision = revision;
      this.erased = erased;
      erasingUntil = call.lane().loop().millis() + ERASING_MILLIS;
    }

    void start(List<String> sales, Runnable next) {
      Runnable oneDone =
          afterAll(
              call,
              sales.size(),
              () -> {
                if (behind) {
                  throw ifBehind;
                }
                next.run();
              });
      sales.forEach(sale -> look(sale, oneDone));
    }

    private void look(String sale, Runnable done) {
      call.fetch(
          progressOf(house, sale).setBidder(erased).build(),
          outcome -> {
            Result result = resultOf(outcome);
            Loop loop = call.lane().loop();
            if (result.getHouse().getErasing() && loop.millis() < erasingUntil) {
              call.renewDeadline();
            }
            if (result.getHouse().getRevision() >= revision && !result.getHouse().getErasing()) {
              done.run();
            } else if (result.hasHouse() && !call.isOverdue()) {
              loop.schedule(LOOK_MILLIS * 1_000_000, () -> look(sale, done));
            } else {
              behind = true;
              done.run();
            }
          });
    }
  }
}
