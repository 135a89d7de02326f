package gavel.gateway.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gavel.gateway.bids.BidMember;
import gavel.gateway.bids.BidParser;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.routing.Failure;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Refuses plain bids without making objects of them. At ten times its capacity a lane refuses nine
 * bids for each that it takes, so a refusal must cost a small part of a bid. It leaves any other
 * message alone.
 */
final class QuickRefusal {
  /** The members that a refusal repeats, and what goes before each. */
  private static final BidMember[] REPEATED = {
    BidMember.SALE, BidMember.LOT, BidMember.KEY, BidMember.AMOUNT
  };

  private static final byte[][] LEADS =
      Arrays.stream(REPEATED)
          .map(member -> (",\"" + member.jsonName + "\":").getBytes(US_ASCII))
          .toArray(byte[][]::new);

  private final BidParser parser = new BidParser();
  private final TextFrames frames = new TextFrames();

  /** A refusal is under eight times as long as the shortest bid. */
  private final byte[] refusals = new byte[8 * TextFrames.WINDOW_BYTES];

  private final Map<Failure, byte[]> errors = new EnumMap<>(Failure.class);

  private int written;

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
      while (frames.next() && parser.isPlainMessageIn(sale, frames.text, frames.length)) {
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

  /** Its length always needs two bytes. */
  private void writeRefusal(byte[] error) {
    int head = written;
    written += 4;
    write(error, 0, error.length - 1);
    for (int i = 0; i < LEADS.length; i++) {
      write(LEADS[i], 0, LEADS[i].length);
      write(frames.text, parser.startOf(REPEATED[i]), parser.endOf(REPEATED[i]));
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
}
