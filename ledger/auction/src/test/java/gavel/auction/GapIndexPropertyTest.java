package gavel.auction;

import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.state.Cache;
import gavel.ports.MemoryStore;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.Resume;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Sales that seek their gaps show the same lots as in format 5, where each reads the shard's whole
 * list. So do those of a shard that is upgraded to format 6 on the way. From format 7 gaps join
 * into outages, so there the standard is a shard whose every sale is read after every entry, from
 * its start or through an upgrade.
 */
class GapIndexPropertyTest {
  private static final int SALES = 12;
  private static final int STEPS = 150;

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void lotsEndAsIfEverySaleReadEveryGap(@ForAll long seed) {
    new Evening(new Random(seed)).run();
  }

  /** A batch of closes stops by a count that reads must not disturb. */
  @Property(tries = 10, shrinking = ShrinkingMode.OFF)
  void replicasStopABatchAtTheSameSale(@ForAll long seed) {
    var random = new Random(seed);
    var replicas = new Replicas(random);
    Saleroom room = replicas.room;
    for (int sale = 0; sale < 40; sale++) {
      replicas.apply(open(room, "s" + sale, random, 40, 50));
    }
    for (int step = 0; step < 300; step++) {
      room.now += 100;
      String sale = random.nextBoolean() ? "" : "s" + random.nextInt(40);
      replicas.apply(List.of(LeaseCommands.gap(sale, room.now, room.now)));
      room.machine.view("s" + random.nextInt(40), "1");
    }
    for (int second = 0; second < 30; second++) {
      room.now += SECOND;
      replicas.apply(List.of());
    }
    int batches = 0;
    for (; room.machine.openLots() > 0 && batches < 100; batches++) {
      replicas.apply(List.of(OwnerCommands.closeDue(200)));
      replicas.assertSameBytes();
    }
    assertThat(batches).isBetween(2, 4);
  }

  /** A sale of two lots, which end between so many seconds from now. */
  private static List<ByteString> open(
      Saleroom room, String sale, Random random, int from, int to) {
    var lots = list();
    for (String id : List.of("1", "2")) {
      lots.addLots(lot(id).setEndsAt(room.now + random.nextLong(from * 10L, to * 10L) * 100));
    }
    var terms = terms().setSoftCloseMs(random.nextBoolean() ? 0 : 10_000);
    return List.of(
        room.staff().setSale(sale).setPutSale(terms).build().toByteString(),
        room.staff().setSale(sale).setPutLots(lots).build().toByteString());
  }

  private record Pair(Saleroom standard, Saleroom other) {}

  private static final class Evening {
    private final Random random;
    private final Saleroom old = Saleroom.inFormat(5);
    private final Saleroom upgraded = Saleroom.inFormat(5);
    private final Saleroom forgetful = new Saleroom(new MemoryStore(), new Cache(0)).upgrade();
    private final Saleroom eager = new Saleroom();
    private final Saleroom eagerUpgraded = Saleroom.inFormat(5);
    private final Saleroom lazyUpgraded = Saleroom.inFormat(5);
    private final List<Pair> pairs =
        List.of(
            new Pair(old, Saleroom.inFormat(6)),
            new Pair(old, upgraded),
            new Pair(eager, new Saleroom()),
            new Pair(eager, forgetful),
            new Pair(eagerUpgraded, lazyUpgraded));
    private int epoch;

    Evening(Random random) {
      this.random = random;
    }

    void run() {
      for (int sale = 0; sale < SALES; sale++) {
        apply(open(old, "s" + sale, random, 5, sale % 2 == 0 ? 60 : 400));
      }
      assertThat(old.machine.openLots()).isEqualTo(2 * SALES);
      int upgradeAt = random.nextInt(STEPS);
      for (int step = 0; step < STEPS; step++) {
        if (step == upgradeAt) {
          upgraded.machine.apply(1, old.now, List.of(OwnerCommands.upgrade(6)));
          for (Saleroom room : List.of(eagerUpgraded, lazyUpgraded)) {
            room.machine.apply(1, old.now, List.of(OwnerCommands.upgrade()));
          }
        }
        old.now += random.nextInt(20) * 100L;
        step();
      }
      for (int sale = 0; sale < SALES; sale++) {
        compare("s" + sale);
      }
    }

    private void step() {
      switch (random.nextInt(20)) {
        case 0 -> {
          old.now += random.nextInt(4) == 0 ? random.nextInt(600) * 100L : 0;
          apply(List.of(OwnerCommands.takeOver(false, 5)));
        }
        case 1 -> apply(List.of(gap("")));
        case 2 -> send(old.staff().setPause(Pause.getDefaultInstance()));
        case 3, 4 -> send(old.staff().setResume(Resume.getDefaultInstance()));
        case 5, 6 -> send(old.bid("b" + old.now, "1", pounds(old.now % 999_983), BidKind.MAX));
        case 7, 8 -> apply(List.of(OwnerCommands.closeDue(200)));
        case 9 -> compare(anySale());
        case 10 ->
            apply(List.of(random.nextInt(20) == 0 ? OwnerCommands.restored(++epoch) : gap("s1\0")));
        default -> {
          List<ByteString> gaps = new ArrayList<>();
          for (int more = random.nextInt(12); more >= 0; more--) {
            gaps.add(gap(anySale()));
          }
          apply(gaps);
        }
      }
    }

    private ByteString gap(String sale) {
      long from = old.now - random.nextInt(10) * 100L;
      return LeaseCommands.gap(sale, from, random.nextInt(4) == 0 ? from - 70 * SECOND : from);
    }

    /** Some do not exist. */
    private String anySale() {
      return "s" + random.nextInt(SALES + 2);
    }

    private void send(Command.Builder command) {
      apply(List.of(command.setSale(anySale()).build().toByteString()));
    }

    private void apply(List<ByteString> entry) {
      old.machine.apply(1, old.now, entry);
      for (Saleroom room : List.of(eager, eagerUpgraded)) {
        room.machine.apply(1, old.now, entry);
        for (int sale = 0; sale < SALES; sale++) {
          room.machine.view("s" + sale, "1");
        }
      }
      for (Pair pair : pairs) {
        pair.other.machine.apply(1, old.now, entry);
        assertThat(pair.other.machine.nextDeadline())
            .isEqualTo(pair.standard.machine.nextDeadline());
      }
    }

    private void compare(String sale) {
      for (Pair pair : pairs) {
        for (String lot : List.of("1", "2")) {
          assertThat(pair.other.machine.view(sale, lot))
              .isEqualTo(pair.standard.machine.view(sale, lot));
        }
      }
    }
  }
}
