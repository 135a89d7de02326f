package gavel.gateway.bids;

import gavel.auction.state.BidRequest;
import java.util.Arrays;

/**
 * Recognises a run of plain bids without making objects. A storm's bids differ only in their keys
 * and numbers, so most need only be compared with the last that was parsed. Used on one lane.
 */
public final class BidRun {
  private static final BidMember[] VARYING = {
    BidMember.KEY, BidMember.AMOUNT, BidMember.EDITION, BidMember.MAX_TOTAL, BidMember.MADE_AT
  };

  /** What a message is. */
  public enum Match {
    /** A bid on the same lot as the last. Only where its key and numbers lie is known. */
    ALIKE,
    /** Any other plain bid in the sale. */
    NEW,
    NONE
  }

  private final BidParser parser = new BidParser();
  private final BidRequest unused = new BidRequest();
  private final byte[] model;

  // The model's varying members in their order, and where their values lie in it.
  private final BidMember[] varying = new BidMember[VARYING.length];
  private final int[] valueStarts = new int[VARYING.length];
  private final int[] valueEnds = new int[VARYING.length];

  private int values;
  private int modelLength;
  private String modelSale = "";

  public BidRun(int longestMessage) {
    model = new byte[longestMessage];
  }

  public Match read(String sale, byte[] bytes, int length) {
    if (values > 0 && sale.equals(modelSale) && isAlike(bytes, length)) {
      return Match.ALIKE;
    }
    if (!parser.isPlainMessageIn(sale, bytes, length, unused)) {
      return Match.NONE;
    }
    learn(bytes, length);
    modelSale = sale;
    return Match.NEW;
  }

  /** Where the value of a member of the bid just read begins. */
  public int startOf(BidMember member) {
    return parser.starts[member.index];
  }

  public int endOf(BidMember member) {
    return parser.ends[member.index];
  }

  private boolean isAlike(byte[] bytes, int length) {
    int at = 0;
    int from = 0;
    for (int i = 0; i < values; i++) {
      int start = at + valueStarts[i] - from;
      if (start >= length || !Arrays.equals(bytes, at, start, model, from, valueStarts[i])) {
        return false;
      }
      at = BidParser.pastValue(varying[i], bytes, start, length, unused);
      if (at == BidParser.NOT_PLAIN) {
        return false;
      }
      parser.starts[varying[i].index] = start;
      parser.ends[varying[i].index] = at;
      from = valueEnds[i];
    }
    return Arrays.equals(bytes, at, length, model, from, modelLength);
  }

  private void learn(byte[] bytes, int length) {
    System.arraycopy(bytes, 0, model, 0, length);
    modelLength = length;
    values = 0;
    for (BidMember member : VARYING) {
      if (parser.has(member)) {
        int place = values++;
        for (; place > 0 && startOf(varying[place - 1]) > startOf(member); place--) {
          varying[place] = varying[place - 1];
        }
        varying[place] = member;
      }
    }
    for (int i = 0; i < values; i++) {
      valueStarts[i] = startOf(varying[i]);
      valueEnds[i] = endOf(varying[i]);
    }
  }
}
