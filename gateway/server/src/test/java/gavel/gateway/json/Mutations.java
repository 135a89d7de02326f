package gavel.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.auction.state.BidRequest;
import java.util.List;
import java.util.Random;

/** Damages text in small ways, to compare a quick reader with the general one. */
public final class Mutations {
  private static final String NOISE = "{}[]\":,;=%?/\\  sbkeE019-.\t\r\n\0\177\351\303";

  private Mutations() {}

  /** Up to three changes: to a character, or the insertion of a word or of a part of itself. */
  public static byte[] of(String text, List<String> words, Random random) {
    var changed = new StringBuilder(text);
    for (int changes = random.nextInt(4); changes > 0; changes--) {
      int at = random.nextInt(changed.length());
      int end = Math.min(changed.length(), at + 1 + random.nextInt(20));
      char noise = NOISE.charAt(random.nextInt(NOISE.length()));
      switch (random.nextInt(6)) {
        case 0 -> changed.setCharAt(at, noise);
        case 1 -> changed.insert(at, noise);
        case 2 -> changed.deleteCharAt(at);
        case 3 -> changed.insert(at, changed.substring(at, end));
        default -> {
          String word = words.get(random.nextInt(words.size()));
          int place = changed.indexOf(word.substring(0, 1), at);
          changed.insert(place < 0 ? at : place, word);
        }
      }
    }
    return changed.toString().getBytes(ISO_8859_1);
  }

  /** All that a client says in a bid. */
  public static List<Object> said(BidRequest bid) {
    return List.of(
        bid.sale,
        bid.lot,
        bid.key,
        bid.amount,
        bid.kind,
        bid.abandon,
        bid.edition,
        bid.maxTotal,
        bid.madeAt,
        bid.madeAgo);
  }
}
