package gavel.auction.state;

import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.LotSpec;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random bids, imports and pauses hide ends behind more overdue lots than a gap reads. Each gap
 * must still give every due lot its grace, and move all running lots equally.
 */
class HiddenEndsTest {
  private static final int BACKLOG = Ends.MAX_LOTS_READ + 100;
  private static final int WATCHED = 12;

  private final Saleroom room = Saleroom.withFirstRules();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyGapKeepsTheSalesSpacing(long seed) {
    var random = new Random(seed);
    open(seed % 2 == 0);
    for (int step = 0; step < 60; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> room.max("b" + step, "w" + random.nextInt(WATCHED), 200 + 100 * step);
        case 2 -> commitAnImport(random);
        case 3 -> room.entry(OwnerCommands.closeDue(1));
        case 4 -> pause(random.nextLong(5 * SECOND));
        case 5 -> room.tickUntil(room.now + random.nextLong(15 * SECOND));
        default -> checkGap(100 + random.nextLong(5 * SECOND));
      }
    }
  }

  private void open(boolean inFormatOne) {
    if (!inFormatOne) {
      room.upgrade();
    }
    room.now = at("19:59:45");
    room.open(
        terms().setSoftCloseMs(20 * SECOND),
        IntStream.range(-WATCHED / 2, BACKLOG)
            .mapToObj(n -> lot(n < 0 ? "w" + -n : "" + n))
            .toArray(LotSpec.Builder[]::new));
    room.upgrade();
  }

  private void commitAnImport(Random random) {
    var rows = list();
    for (int number : random.ints(4, 0, WATCHED).distinct().toArray()) {
      rows.addLots(
          lot("w" + number).setEndsAt(room.now + 15 * SECOND + random.nextLong(60 * SECOND)));
    }
    ImportSteps.of(room.staff().setPutLots(rows).build(), 1).forEach(room::entry);
  }

  private void pause(long millis) {
    room.pause();
    room.tickUntil(room.now + millis);
    room.resume();
  }

  private void checkGap(long millis) {
    room.tickUntil(room.now + 200);
    long from = room.now;
    Map<String, Long> before = ends();
    room.failOver(millis);
    Set<Long> moves = new TreeSet<>();
    ends()
        .forEach(
            (lot, end) -> {
              long was = before.getOrDefault(lot, end);
              if (was <= from) {
                assertThat(end).as(lot).isEqualTo(was);
              } else {
                assertThat(end - room.now).as(lot).isGreaterThanOrEqualTo(Math.max(millis, 2_000));
                moves.add(end - was);
              }
            });
    assertThat(moves).as("moves of %s from %d", before, from).hasSizeLessThan(2);
  }

  private Map<String, Long> ends() {
    Map<String, Long> ends = new TreeMap<>();
    IntStream.range(0, WATCHED)
        .mapToObj(n -> "w" + n)
        .filter(lot -> room.machine.view(Saleroom.SALE, lot) != null)
        .forEach(lot -> ends.put(lot, room.end(lot)));
    return ends;
  }
}
