package gavel.cli.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Seeded damage to a good input. {@code -Dgavel.fuzz=N} sets the rounds of each test. */
final class Damage {
  private static final Pattern VALUE = Pattern.compile("\"[^\"]*\"|[\\w.+-]+");
  private static final List<String> PIECES =
      List.of(
          """
          null true "" [] {} [null] {"a":1} 0 -1 1.5 1e400 1e18 2147483648 9223372036854775807
          99999999999999999999 "x" "\\u0000" "\\ud800" "unrecognized" "+999999999-01-01T00:00:00Z"
          " \\ , ; : = % %zz . / < > & &#0; \0 \377 \357\273\277 \r
          """
              .split("[ \n]", 0));

  private static final long SEED = Long.getLong("gavel.seed", 1);

  private final Random random = new Random(SEED);

  Damage() {
    System.out.println("Damage from -Dgavel.seed=" + SEED);
  }

  static int rounds(int usual) {
    return Integer.getInteger("gavel.fuzz", usual);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  /** Flips a bit, overwrites a byte, drops or repeats a stretch, or cuts the end off. */
  byte[] bytes(byte[] good) {
    var all = new StringBuilder(new String(good, ISO_8859_1));
    int at = below(all.length());
    int to = Math.min(all.length(), at + 1 + below(16));
    switch (below(6)) {
      case 0, 1 -> all.setCharAt(at, (char) (all.charAt(at) ^ (1 << below(8))));
      case 2 -> all.setCharAt(at, (char) below(256));
      case 3 -> all.delete(at, to);
      case 4 -> all.insert(at, all.substring(at, to));
      default -> all.setLength(at);
    }
    return all.toString().getBytes(ISO_8859_1);
  }

  /** Mostly swaps a word or a quoted text for an awkward one, which gets past the syntax. */
  String text(String good) {
    if (below(4) == 0) {
      return new String(bytes(good.getBytes(ISO_8859_1)), ISO_8859_1);
    }
    String piece = PIECES.get(below(PIECES.size()));
    List<MatchResult> values = VALUE.matcher(good).results().toList();
    if (below(50) == 0) {
      return piece;
    }
    MatchResult value = values.get(below(values.size()));
    return good.substring(0, value.start()) + piece + good.substring(value.end());
  }
}
