package gavel.auction.state;

import gavel.protocol.auction.SaleTerms;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The steps by which a sale's prices rise. */
public sealed interface Increments {
  /** The ask that follows a price. */
  long next(long price);

  /** The highest valid bid that is at most this amount, or 0. */
  long floor(long amount);

  static Increments of(SaleTerms terms) {
    return terms.getIncrementsCount() > 0
        ? new Table(terms.getIncrementsList())
        : Ladder.BY_MINOR_DIGITS.get(Money.minorDigits(terms.getCurrency()));
  }

  /** A step for each price band. Any amount is a valid bid. */
  record Table(List<SaleTerms.Increment> bands) implements Increments {
    @Override
    public long next(long price) {
      int band = bands.size() - 1;
      while (bands.get(band).getFrom() > price) {
        band--;
      }
      return price + bands.get(band).getStep();
    }

    @Override
    public long floor(long amount) {
      return amount;
    }
  }

  /** The saleroom ladder, which allows only its rungs. */
  final class Ladder implements Increments {
    private static final List<Ladder> BY_MINOR_DIGITS =
        IntStream.rangeClosed(0, 4).mapToObj(Ladder::new).toList();

    private final long[] rungs;

    private Ladder(int minorDigits) {
      long major = Math.powExact(10L, minorDigits);
      var rungs = LongStream.builder();
      LongStream.concat(run(1, 10, 1), run(10, 100, 5)).forEach(rung -> rungs.add(rung * major));
      for (long scale = major; 10 * scale <= SizeLimits.MAX_AMOUNT; scale *= 10) {
        for (long rung : hundredToThousand()) {
          rungs.add(rung * scale);
        }
      }
      this.rungs = rungs.build().toArray();
    }

    @Override
    public long next(long price) {
      return rungs[countUpTo(price)];
    }

    @Override
    public long floor(long amount) {
      int count = countUpTo(amount);
      return count == 0 ? 0 : rungs[count - 1];
    }

    private int countUpTo(long amount) {
      int found = Arrays.binarySearch(rungs, amount);
      return found >= 0 ? found + 1 : -found - 1;
    }

    private static long[] hundredToThousand() {
      return LongStream.concat(
              LongStream.concat(run(100, 200, 10), run(200, 300, 20)),
              LongStream.concat(
                  LongStream.of(300, 320, 350, 380, 400, 420, 450, 480), run(500, 1000, 50)))
          .toArray();
    }

    private static LongStream run(long from, long below, long step) {
      return LongStream.iterate(from, rung -> rung < below, rung -> rung + step);
    }
  }
}
