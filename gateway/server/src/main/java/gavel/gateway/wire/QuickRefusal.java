package gavel.gateway.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gavel.gateway.bids.BidMember;
import gavel.gateway.bids.BidRun;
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
  private static final byte[] SALE = lead(BidMember.SALE);
  private static final byte[] LOT = lead(BidMember.LOT);
  private static final byte[] KEY = lead(BidMember.KEY);
  private static final byte[] AMOUNT = lead(BidMember.AMOUNT);

  /** A refusal's length always needs two bytes. */
  private static final byte[] HEAD = {TextFrames.WHOLE_TEXT, TextFrames.TWO_BYTE_LENGTH, 0, 0};

  private final BidRun run = new BidRun(TextFrames.LONGEST_TEXT);
  private final TextFrames frames = new TextFrames();

  /** A refusal is under eight times as long as the shortest bid. */
  private final byte[] refusals = new byte[8 * TextFrames.WINDOW_BYTES];

  private final Map<Failure, byte[]> openings = new EnumMap<>(Failure.class);

  /** What the last refusal had between its error and its key. */
  private final byte[] saleAndLot = new byte[TextFrames.LONGEST_TEXT];

  private int saleAndLotBytes;

  /**
   * Takes frames for as long as they are plainly bids in this sale, and returns how many.
   *
   * @param send gets the frames that refuse them
   */
  int refuse(ByteBuf input, String sale, Failure why, Consumer<byte[]> send) {
    byte[] opening = openings.computeIfAbsent(why, QuickRefusal::opening);
    int count = 0;
    while (true) {
      frames.load(input);
      int written = 0;
      while (frames.next() && isBidIn(sale)) {
        frames.take();
        written = writeRefusal(opening, written);
        count++;
      }
      if (!frames.removeTaken(input)) {
        return count;
      }
      send.accept(Arrays.copyOf(refusals, written));
    }
  }

  private boolean isBidIn(String sale) {
    BidRun.Match match = run.read(sale, frames.text, frames.length);
    if (match == BidRun.Match.NEW) {
      int at = copy(BidMember.SALE, saleAndLot, copy(SALE, saleAndLot, 0));
      at = copy(BidMember.LOT, saleAndLot, copy(LOT, saleAndLot, at));
      saleAndLotBytes = copy(KEY, saleAndLot, at);
    }
    return match != BidRun.Match.NONE;
  }

  /** This and the next two return where what they wrote ends. */
  private int writeRefusal(byte[] opening, int head) {
    int at = copy(opening, refusals, head);
    System.arraycopy(saleAndLot, 0, refusals, at, saleAndLotBytes);
    at = copy(BidMember.KEY, refusals, at + saleAndLotBytes);
    at = copy(BidMember.AMOUNT, refusals, copy(AMOUNT, refusals, at));
    refusals[at++] = '}';
    int size = at - head - HEAD.length;
    refusals[head + 2] = (byte) (size >> 8);
    refusals[head + 3] = (byte) size;
    return at;
  }

  private int copy(BidMember value, byte[] to, int at) {
    int length = run.endOf(value) - run.startOf(value);
    System.arraycopy(frames.text, run.startOf(value), to, at, length);
    return at + length;
  }

  private static int copy(byte[] bytes, byte[] to, int at) {
    System.arraycopy(bytes, 0, to, at, bytes.length);
    return at + bytes.length;
  }

  /** A frame's head, and the error without its last brace. */
  private static byte[] opening(Failure why) {
    byte[] error = RenderedAnswer.of(Problem.of(why)).message();
    byte[] opening = Arrays.copyOf(HEAD, HEAD.length + error.length - 1);
    System.arraycopy(error, 0, opening, HEAD.length, error.length - 1);
    return opening;
  }

  private static byte[] lead(BidMember member) {
    return (",\"" + member.jsonName + "\":").getBytes(US_ASCII);
  }
}
