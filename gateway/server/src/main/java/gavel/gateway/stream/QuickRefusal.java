package gavel.gateway.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.routing.Failure;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Refuses bids without decoding them. At ten times its capacity a lane refuses nine bids for each
 * that it takes, so a refusal must cost a small part of a bid. It knows only the form that clients
 * usually write, one frame with a flat object and no escapes, and leaves any other alone.
 */
final class QuickRefusal {
  private static final String[] NAMES = {"sale", "lot", "key", "amount", "type"};
  private static final int SALE = 0;
  private static final int LOT = 1;
  private static final int KEY = 2;
  private static final int AMOUNT = 3;
  private static final int TYPE = 4;

  /** No number this short is too large for an amount. */
  private static final int MAX_DIGITS = 15;

  /** What goes before each member that the refusal repeats. */
  private static final byte[][] LEADS =
      Arrays.stream(NAMES, 0, TYPE)
          .map(name -> (",\"" + name + "\":").getBytes(US_ASCII))
          .toArray(byte[][]::new);

  private final TextFrames frames = new TextFrames();
  private final byte[] json = frames.text;

  /** A refusal is under eight times as long as the shortest bid. */
  private final byte[] refusals = new byte[8 * TextFrames.WINDOW_BYTES];

  private final Map<Failure, byte[]> errors = new EnumMap<>(Failure.class);

  private int length;
  private int written;

  // Where each named value lies in the message, with any quotes.
  private final int[] starts = new int[NAMES.length];
  private final int[] ends = new int[NAMES.length];

  /**
   * Takes frames for as long as they are plainly bids in this sale, and returns how many.
   *
   * @param send gets the frames that refuse them
   */
  int refuse(ByteBuf input, String sale, Failure why, Consumer<byte[]> send) {
    byte[] error = errors.computeIfAbsent(why, it -> RenderedAnswer.of(Problem.of(it)).message());
    int count = 0;
    while (true) {
      frames.load(input);
      written = 0;
      while (frames.next() && isBidIn(sale)) {
        frames.take();
        writeRefusal(error);
        count++;
      }
      if (!frames.removeTaken(input)) {
        return count;
      }
      send.accept(Arrays.copyOf(refusals, written));
    }
  }

  private boolean isBidIn(String sale) {
    length = frames.length;
    Arrays.fill(ends, 0);
    boolean isBid =
        findMembers()
            && says(starts[TYPE], ends[TYPE], "bid")
            && says(starts[SALE], ends[SALE], sale);
    for (int i = 0; i < AMOUNT; i++) {
      int chars = ends[i] - starts[i] - 2;
      isBid &= chars > 0 && chars <= Bids.MAX_KEY_CHARS && json[starts[i]] == '"';
    }
    return isBid && isAmount(starts[AMOUNT], ends[AMOUNT]);
  }

  private boolean isAmount(int start, int end) {
    boolean is = end > start && end - start <= MAX_DIGITS && json[start] != '0';
    for (int at = start; is && at < end; at++) {
      is = json[at] >= '0' && json[at] <= '9';
    }
    return is;
  }

  /** Its length always needs two bytes. */
  private void writeRefusal(byte[] error) {
    int head = written;
    written += 4;
    write(error, 0, error.length - 1);
    for (int i = 0; i < LEADS.length; i++) {
      write(LEADS[i], 0, LEADS[i].length);
      write(json, starts[i], ends[i]);
    }
    refusals[written++] = '}';
    int size = written - head - 4;
    refusals[head] = TextFrames.WHOLE_TEXT;
    refusals[head + 1] = TextFrames.TWO_BYTE_LENGTH;
    refusals[head + 2] = (byte) (size >> 8);
    refusals[head + 3] = (byte) size;
  }

  private void write(byte[] bytes, int from, int to) {
    System.arraycopy(bytes, from, refusals, written, to - from);
    written += to - from;
  }

  private boolean findMembers() {
    int at = 0;
    for (char before = '{'; at < length && json[at] == before; before = ',') {
      int name = skipSpace(at + 1);
      int nameEnd = endOfText(name);
      if (nameEnd < 0 || json[nameEnd] != ':') {
        return false;
      }
      int value = skipSpace(nameEnd + 1);
      at = endOfText(value);
      if (at < 0) {
        at = endOfWord(value);
      }
      if (!note(name, nameEnd, value, at)) {
        return false;
      }
    }
    return at == length - 1 && json[at] == '}';
  }

  /** Returns false if the member is one of ours, and has come twice. */
  private boolean note(int name, int nameEnd, int value, int valueEnd) {
    int i =
        switch (json[name + 1]) {
          case 's' -> SALE;
          case 'l' -> LOT;
          case 'k' -> KEY;
          case 'a' -> AMOUNT;
          default -> TYPE;
        };
    if (!says(name, nameEnd, NAMES[i])) {
      return true;
    }
    boolean first = ends[i] == 0;
    starts[i] = value;
    ends[i] = valueEnd;
    return first;
  }

  private boolean says(int start, int end, String text) {
    if (end - start != text.length() + 2) {
      return false;
    }
    for (int i = 0; i < text.length(); i++) {
      if (json[start + 1 + i] != text.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  /** The index after a quoted text of plain ASCII that more follows, or else -1. */
  private int endOfText(int start) {
    if (start < length && json[start] == '"') {
      for (int at = start + 1; at < length - 1 && json[at] >= ' ' && json[at] != '\\'; at++) {
        if (json[at] == '"') {
          return at + 1;
        }
      }
    }
    return -1;
  }

  /** The index after a whole number, or a word such as {@code true}. */
  private int endOfWord(int start) {
    int at = start;
    while (at < length
        && ((json[at] >= '0' && json[at] <= '9') || (json[at] >= 'a' && json[at] <= 'z'))) {
      at++;
    }
    return at;
  }

  private int skipSpace(int at) {
    return at < length && json[at] == ' ' ? at + 1 : at;
  }
}
