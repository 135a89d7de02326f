package gavel.auction.catalogue;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.SALE;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.OwnerCommands;
import gavel.auction.Replicas;
import gavel.auction.Saleroom;
import gavel.auction.state.Wait;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * A list in steps, among bids, repeated steps and gaps, must look exactly like the same list
 * applied whole at the moment of its last step.
 */
class ImportTwinTest {
  private static final int LOTS = 12;

  @Test
  void aListInStepsIsTheSameAsOneAppliedWhole() {
    int saved = 0;
    int runs = Integer.getInteger("runs", 300);
    for (int seed = 0; seed < runs; seed++) {
      saved += new Run(new Random(seed)).play();
    }
    assertThat(saved).as("lists saved, of three a run").isBetween(runs, 3 * runs - runs / 10);
  }

  private static final class Run {
    final Random random;
    final Replicas stepped;
    final Saleroom whole = new Saleroom();
    final boolean live;

    Run(Random random) {
      this.random = random;
      stepped = new Replicas(random);
      live = random.nextInt(3) == 0;
    }

    int play() {
      var kind = live ? SaleTerms.Kind.LIVE : SaleTerms.Kind.TIMED;
      both(whole.staff().setPutSale(terms().setKind(kind)).build().toByteString());
      int saved = 0;
      for (int round = 1; round <= 3; round++) {
        saved += importOne(round).hasRefusal() ? 0 : 1;
        while (stepped.room.machine.nextDeadline() <= whole.now) {
          disturb();
          both(OwnerCommands.closeDue(100));
        }
        Query.Builder lots = query(Query.Kind.LOTS);
        assertThat(stepped.room.ask(lots)).isEqualTo(whole.ask(lots));
        assertThat(summary(stepped.room)).isEqualTo(summary(whole));
      }
      stepped.assertSameBytes();
      return saved;
    }

    /** The current lot follows the timers, which wait for the install. */
    static Result summary(Saleroom room) {
      Result.Builder result = room.ask(query(Query.Kind.SUMMARY)).toBuilder();
      result.getSummaryBuilder().getSaleBuilder().clearCurrentLot();
      return result.build();
    }

    Result importOne(int round) {
      var list = PutLots.newBuilder();
      long end = live ? 0 : Math.max(at("19:03:00"), whole.now + 3 * MINUTE) + round * MINUTE;
      for (int n = 1; n <= LOTS * round / 3; n++) {
        list.addLots(
            lot("" + n)
                .setTitle(random.nextBoolean() ? "Vase" : "Urn")
                .setReserve(random.nextInt(15) == 0 ? pounds(150) : 0)
                .setEndsAt(live ? 0 : end + n * 1_000L));
      }
      Command command = whole.staff().setPutLots(list).build();
      List<ByteString> steps = ImportSteps.of(command, 2);
      int next = 0;
      while (true) {
        disturb();
        int step = random.nextInt(5) == 0 ? random.nextInt(steps.size()) : next;
        Result result = parse(stepped.apply(List.of(steps.get(step))).getFirst());
        if (result.hasProgress()) {
          whole.entry();
          next = result.getProgress().getNext();
          continue;
        }
        if (result.equals(Wait.IMPORT.result())) {
          whole.entry();
          both(OwnerCommands.closeDue(100));
          continue;
        }
        Result expected = whole.send(command.toBuilder());
        assertThat(result.getImported()).isEqualTo(expected.getImported());
        assertThat(result.hasRefusal()).isEqualTo(expected.hasRefusal());
        return result;
      }
    }

    void disturb() {
      if (random.nextInt(12) == 0) {
        // Never to within seconds of an end: a lot that runs out while still unfiled makes the
        // next gap give back more, by design.
        pass(random.nextBoolean() ? 500 : 5 * MINUTE + 17_000);
        both(OwnerCommands.takeOver(false));
      }
      if (random.nextInt(15) == 0) {
        pauseFor(random.nextBoolean() ? 300 : 3 * MINUTE);
      }
      pass(random.nextInt(20));
      String lot = "" + (1 + random.nextInt(LOTS));
      if (random.nextInt(3) == 0) {
        long amount = pounds(100 + 10 * random.nextInt(10));
        both(whole.bid("b" + random.nextInt(3), lot, amount, BidKind.MAX).build().toByteString());
      } else {
        stepped.apply(List.of());
        whole.entry();
      }
      assertThat(stepped.room.machine.view(SALE, lot)).isEqualTo(whole.machine.view(SALE, lot));
    }

    void pauseFor(long millis) {
      Command.Builder pause = whole.staff();
      pause.getPauseBuilder();
      acceptedByBoth(pause.build());
      pass(millis);
      Command.Builder resume = whole.staff();
      resume.getResumeBuilder();
      acceptedByBoth(resume.build());
    }

    /** Their answers may differ in the current lot. */
    void acceptedByBoth(Command command) {
      Saleroom.accepted(parse(stepped.apply(List.of(command.toByteString())).getFirst()));
      Saleroom.accepted(parse(whole.entry(command.toByteString()).getFirst()));
    }

    void pass(long millis) {
      whole.now += millis;
      stepped.room.now = whole.now;
    }

    void both(ByteString command) {
      assertThat(parse(stepped.apply(List.of(command)).getFirst()))
          .isEqualTo(parse(whole.entry(command).getFirst()));
    }
  }
}
