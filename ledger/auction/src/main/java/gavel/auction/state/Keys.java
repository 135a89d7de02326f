package gavel.auction.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Where each record lives in the store. A key is a letter, then its parts: text ends with a zero
 * byte, which no id contains, and numbers are big-endian, so keys sort as their parts do. A method
 * that leaves out the last part gives a prefix, to which the caller adds it.
 */
public final class Keys {
  /**
   * The tables, in order, whose rows go into packs when their sale retires. Each is keyed by sale
   * first, and no scan of one may span two sales.
   */
  private static final String PACKED_TABLES = "!#$BDFHIJKLMNQRUVcdfhijkmoqtuw";

  /** The other tables that are keyed by sale first. */
  private static final String UNPACKED_TABLES = "CTXbvxy~";

  private byte[] bytes = new byte[96];
  private int length;

  private Keys(char table) {
    bytes[length++] = (byte) table;
  }

  /** Sorts as the lot does in every list. */
  static byte[] lotOrder(String id) {
    return new Keys('L').lot(id).bytes();
  }

  /** The ShardRecord. */
  static Keys shard() {
    return new Keys('A');
  }

  /** By unit: a Packed. */
  static Keys packed() {
    return new Keys('{');
  }

  /** By id: present while some unit has that pack. */
  static Keys packs() {
    return new Keys('}');
  }

  static List<Keys> packedTables(String sale) {
    return tables(PACKED_TABLES, sale);
  }

  /** All that a sale has, in order, but for its record and state. */
  static List<Keys> allTables(String sale) {
    return tables(PACKED_TABLES + UNPACKED_TABLES, sale);
  }

  /** Those that can have a bidder's name: its bidders, the stored answers and the files' lines. */
  public static List<Keys> namingTables(String sale) {
    return tables("BQRf", sale);
  }

  private static List<Keys> tables(String letters, String sale) {
    return letters.chars().sorted().mapToObj(table -> new Keys((char) table).text(sale)).toList();
  }

  /** The sale that a key of those tables begins with, or "". */
  static String packedSale(byte[] key) {
    for (int end = 1; end < key.length && PACKED_TABLES.indexOf(key[0]) >= 0; end++) {
      if (key[end] == 0) {
        return new String(key, 1, end - 1, UTF_8);
      }
    }
    return "";
  }

  /** The LeaseTable. */
  static Keys leases() {
    return new Keys('l');
  }

  /** A GapRecord. */
  static Keys gap(long number) {
    return new Keys('O').number(number);
  }

  /** By a gap's end and number: that it concerns this sale alone, or with no id, every sale. */
  static Keys gapsOf(String sale) {
    return new Keys('~').text(sale);
  }

  /** By time and sale: the sale's id. The sale has no lot due before that time. */
  static Keys wakes() {
    return new Keys('W');
  }

  /** By sequence: a Settlement that is still to be delivered. */
  public static Keys pendingSettlements() {
    return new Keys('P');
  }

  /** The id of a pending Settlement that is a kept booking, and so counts in no sale. */
  public static Keys pendingKept(long sequence) {
    return pendingKept().number(sequence);
  }

  static Keys pendingKept() {
    return new Keys('p');
  }

  /** Present while a copy of the kept booking with this id is pending. */
  public static Keys keptCopy(String id) {
    return new Keys('r').text(id);
  }

  /** The time, as text, at which the charge with this id was given to the URL that booked it. */
  static Keys movedCharge(String id) {
    return new Keys('>').text(id);
  }

  /** Likewise, for the address that it was being sent to at the step to format 5. */
  static Keys pendingUnder(String id) {
    return new Keys('<').text(id);
  }

  /**
   * As text, the address_given_at of a recovered adjustment. Under a close's id it is that of the
   * lot's last one, or of the system that an admin has named.
   */
  static Keys adjustedUnder(String id) {
    return new Keys('&').text(id);
  }

  /** The WatchedBooks of a house's own receiver. */
  public static Keys houseBooks(String house, String url) {
    return new Keys('%').text(house).text(url);
  }

  /** By lot, sequence and id: a booked Settlement of a lot that the sale does not have. */
  public static Keys keptBookings(String sale) {
    return new Keys('b').text(sale);
  }

  /** By lot: the id of a void whose re-offer a resend did not know. */
  public static Keys lostVoids(String sale) {
    return new Keys('v').text(sale);
  }

  /** By id: a SaleRecord. */
  public static Keys sales() {
    return new Keys('S');
  }

  /** By sale, lot and digest: a Dispute that is open. */
  public static Keys disputes() {
    return new Keys('x');
  }

  /** Likewise, one that staff have decided. */
  public static Keys decidedDisputes() {
    return new Keys('X');
  }

  /** A Hold, with only its version. */
  public static Keys hold(String sale) {
    return new Keys('y').text(sale);
  }

  public static Keys sale(String sale) {
    return sales().text(sale);
  }

  /** A SaleState. */
  public static Keys saleState(String sale) {
    return saleStates().text(sale);
  }

  static Keys saleStates() {
    return new Keys('s');
  }

  /** The FormerCharges that were replaced after this many changes to the charges. */
  public static Keys formerTerms(String sale, int changes) {
    return new Keys('t').text(sale).number(changes);
  }

  /** A ClockChange. */
  static Keys clockChange(String sale, long number) {
    return new Keys('C').text(sale).number(number);
  }

  /** By sale time and lot: the lot's id. */
  static Keys timers(String sale) {
    return new Keys('T').text(sale);
  }

  /** By lot: a LotRecord. */
  public static Keys lots(String sale) {
    return new Keys('L').text(sale);
  }

  /** The LotRecord of a lot that was deleted from a draft. */
  static Keys deletedLot(String sale, String lot) {
    return new Keys('d').text(sale).text(lot);
  }

  /** A ClosingGroup. */
  static Keys closingGroup(String sale, String group) {
    return new Keys('c').text(sale).text(group);
  }

  /** The LotSpec that staff last gave. */
  public static Keys spec(String sale, String lot) {
    return specs(sale).lot(lot);
  }

  static Keys specs(String sale) {
    return new Keys('D').text(sale);
  }

  /** A full LogRow. */
  static Keys logRow(String house, long number) {
    return logRows().text(house).number(number);
  }

  static Keys logRows() {
    return new Keys('E');
  }

  /** The LogRow that is being filled. */
  static Keys openLogRow(String house) {
    return openLogRows().text(house);
  }

  static Keys openLogRows() {
    return new Keys('e');
  }

  /** By the sequence of its last event: a page of a Trail. The sale's own history has no lot. */
  static Keys trail(String sale, String lot) {
    return new Keys('h').text(sale).text(lot);
  }

  /** By its last position: a page of the Trail of all the sale's events. */
  static Keys feed(String sale) {
    return new Keys('J').text(sale);
  }

  /** The page of that Trail which is being filled. */
  static Keys openFeed(String sale) {
    return new Keys('i').text(sale);
  }

  /** By the count of indexed keys when it was full: a KeyPage. */
  static Keys keyPages(String sale, String bidder) {
    return new Keys('j').text(sale).text(bidder);
  }

  /** By the sequence of its last event: an EventPage, from before the shard had logs. */
  static Keys history(String sale, String lot) {
    return new Keys('H').text(sale).text(lot);
  }

  /** A BidderRecord. What bids change in it may be out of date: see LateRows. */
  public static Keys bidder(String sale, String bidder) {
    return new Keys('B').text(sale).text(bidder);
  }

  /** The BidderSpec that files have last given. */
  public static Keys listed(String sale, String bidder) {
    return new Keys('f').text(sale).text(bidder);
  }

  /** The FileCells of a lot. They outlast one that is deleted. */
  public static Keys lotCells(String sale, String lot) {
    return new Keys('F').text(sale).text("lot").text(lot);
  }

  /** The FileCells of a bidder. */
  public static Keys bidderCells(String sale, String bidder) {
    return new Keys('F').text(sale).text("bidder").text(bidder);
  }

  /** The FileCells of a client's bids on a lot. */
  public static Keys bidCells(String sale, String lot, String bidder) {
    return new Keys('F').text(sale).text("bid").text(lot).text(bidder);
  }

  /** The FileCells of a client's call, for the goods that were first offered as this lot. */
  public static Keys callCells(String sale, String lot, String bidder) {
    return new Keys('F').text(sale).text("call").text(lot).text(bidder);
  }

  /** The FileCells of the rows that name this lot and only a paddle. */
  public static Keys paddleCells(String sale, String lot, int paddle) {
    return new Keys('F').text(sale).text("paddle").text(lot).number(paddle);
  }

  /** The FileCells of the running order. */
  public static Keys orderCells(String sale) {
    return new Keys('F').text(sale).text("order");
  }

  /** A lot's Lowerings. */
  public static Keys lowerings(String sale, String lot) {
    return new Keys('F').text(sale).text("lowered").text(lot);
  }

  /** By paddle: the bidder's id. */
  public static Keys paddles(String sale) {
    return new Keys('N').text(sale);
  }

  /** A WatchList. */
  public static Keys watchList(String sale, String bidder) {
    return new Keys('w').text(sale).text(bidder);
  }

  /** A WatchChange, for the goods that were first offered as this lot. */
  public static Keys watchChange(String sale, String bidder, String lot) {
    return watchList(sale, bidder).lot(lot);
  }

  /** By negated amount and sequence: the BID_HELD Event of a bid in the lot's sealed book. */
  public static Keys heldBids(String sale, String lot) {
    return new Keys('m').text(sale).text(lot);
  }

  /** A RunningOrder. */
  static Keys runningOrder(String sale) {
    return new Keys('!').text(sale);
  }

  /** A lot's BookedCalls. */
  static Keys calls(String sale, String lot) {
    return new Keys('#').text(sale).text(lot);
  }

  /** By lot: an OwnBid. */
  public static Keys ownBids(String sale, String bidder) {
    return new Keys('M').text(sale).text(bidder);
  }

  /**
   * By buyer and lot: the lot's id. From format 3 it outlasts an adjustment, for lists under way.
   */
  public static Keys purchases(String sale) {
    return new Keys('I').text(sale);
  }

  /** An ImportRow, by the id of its lot or bidder. */
  public static Keys importRow(String sale, String id) {
    return new Keys('U').text(sale).text(id);
  }

  /** An ImportPart. */
  public static Keys importPart(String sale, int number) {
    return new Keys('u').text(sale).number(number);
  }

  /** The StrikeRecord of a replay that is under way. */
  public static Keys strike(String sale) {
    return strikePart(sale, 0);
  }

  /** One of its Parts, which are numbered from 1. */
  public static Keys strikePart(String sale, int number) {
    return new Keys('o').text(sale).number(number);
  }

  /** The id of the bidder whose ImportRow names this paddle. */
  public static Keys importPaddle(String sale, int paddle) {
    return new Keys('V').text(sale).number(paddle);
  }

  /** A bid's Result, unless the KeyIndex leads to it. */
  public static Keys bidKey(String sale, String bidder, String key) {
    return new Keys('K').text(sale).text(bidder).text(key);
  }

  /** A CommandRecord. A bidder and a member of staff may have the same id. */
  public static Keys commandKey(String sale, boolean staff, String subject, String key) {
    return commandKeys(sale, staff).text(subject).text(key);
  }

  /** The same, by subject and key. */
  public static Keys commandKeys(String sale, boolean staff) {
    return new Keys(staff ? 'Q' : 'R').text(sale);
  }

  /** By house: a HouseState. */
  static Keys houses() {
    return new Keys('G');
  }

  /** A HouseBidder. */
  static Keys houseBidder(String house, String bidder) {
    return houseBidders(house).text(bidder);
  }

  static Keys houseBidders(String house) {
    return new Keys('g').text(house);
  }

  /** A Profile. */
  public static Keys profile(String house, String bidder) {
    return profiles(house).text(bidder);
  }

  public static Keys profiles(String house) {
    return new Keys('@').text(house);
  }

  /** One version of a sale's Conditions. */
  public static Keys conditions(String sale, int version) {
    return new Keys('$').text(sale).number(version);
  }

  /** By house and bidder: an Erasure that has not finished. */
  public static Keys erasures() {
    return new Keys('z');
  }

  /** By house: its HouseBytes. No sale has an empty id. */
  public static Keys houseBytes() {
    return new Keys('k').text("");
  }

  /** A StaffRecord. */
  public static Keys staff(String sale, String subject) {
    return new Keys('k').text(sale).text(subject);
  }

  /** A Result that holds only what the answers to several commands have in common. */
  public static Keys bulk(String sale, ByteString digest) {
    return new Keys('q').text(sale).text(HexFormat.of().formatHex(digest.toByteArray()));
  }

  public Keys text(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    makeRoom(utf8.length + 1);
    System.arraycopy(utf8, 0, bytes, length, utf8.length);
    length += utf8.length;
    bytes[length++] = 0;
    return this;
  }

  public Keys number(long number) {
    makeRoom(Long.BYTES);
    ByteBuffer.wrap(bytes).putLong(length, number ^ Long.MIN_VALUE);
    length += Long.BYTES;
    return this;
  }

  /**
   * Adds a lot's id so that it sorts as 2, 10, 27, 27A. A run of digits is led by its length, and
   * letters lose their case. The id itself follows, to tell 7 from 007.
   */
  public Keys lot(String id) {
    return lotsLike(id).text(id);
  }

  /** Adds what a lot's id shares with those that differ only in case and leading zeros. */
  public Keys lotsLike(String id) {
    byte[] utf8 = id.getBytes(UTF_8);
    makeRoom(3 * utf8.length + 1);
    int at = 0;
    while (at < utf8.length) {
      if (isDigit(utf8[at])) {
        at = digits(utf8, at);
      } else {
        byte next = utf8[at++];
        bytes[length++] = next >= 'A' && next <= 'Z' ? (byte) (next + 'a' - 'A') : next;
      }
    }
    bytes[length++] = 0;
    return this;
  }

  public byte[] bytes() {
    return Arrays.copyOf(bytes, length);
  }

  /** The least key above every key that starts with this one. */
  public byte[] end() {
    int last = length - 1;
    while (bytes[last] == (byte) 0xff) {
      last--;
    }
    byte[] end = Arrays.copyOf(bytes, last + 1);
    end[last]++;
    return end;
  }

  /** The number that follows this prefix in a whole key. */
  public long numberIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(length) ^ Long.MIN_VALUE;
  }

  /** The text that follows this prefix in a whole key. */
  public String textIn(byte[] key) {
    int end = length;
    while (key[end] != 0) {
      end++;
    }
    return new String(key, length, end - length, UTF_8);
  }

  private int digits(byte[] utf8, int from) {
    int end = from;
    while (end < utf8.length && isDigit(utf8[end])) {
      end++;
    }
    int start = from;
    while (start < end && utf8[start] == '0') {
      start++;
    }
    bytes[length++] = 1;
    bytes[length++] = (byte) (end - start + 1);
    System.arraycopy(utf8, start, bytes, length, end - start);
    length += end - start;
    return end;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private void makeRoom(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + more));
    }
  }
}
