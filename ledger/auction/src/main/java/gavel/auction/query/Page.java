package gavel.auction.query;

import com.google.protobuf.MessageLite;
import gavel.protocol.auction.Query;
import java.util.ArrayList;
import java.util.List;

/** One page of a list, bounded in items and in bytes. */
public final class Page<T extends MessageLite> {
  private static final int DEFAULT_ITEMS = 100;
  private static final int MAX_ITEMS = 1_000;
  private static final int MAX_BYTES = 512 * 1024;

  /** So that a search which finds nothing holds the shard no longer than a full page does. */
  static final int MAX_SKIPPED = 2_000;

  final List<T> items = new ArrayList<>();
  final int limit;
  private int bytes;
  private int skipped;
  private String last = "";
  private String next = "";

  Page(Query query) {
    long asked = Integer.toUnsignedLong(query.getLimit());
    limit = asked == 0 ? DEFAULT_ITEMS : (int) Math.min(asked, MAX_ITEMS);
  }

  /** Returns false, and leaves the item for the next page, if this one is full. */
  public boolean add(String cursor, T item) {
    if (items.size() == limit || bytes >= MAX_BYTES) {
      leaveTheRest();
      return false;
    }
    items.add(item);
    bytes += item.getSerializedSize();
    last = cursor;
    return true;
  }

  /** Passes over an item that is not wanted. Returns false if the page must end before it. */
  boolean skip(String cursor, boolean searchedEnough) {
    if (skipped++ == MAX_SKIPPED || (searchedEnough && !last.isEmpty())) {
      leaveTheRest();
      return false;
    }
    last = cursor;
    return true;
  }

  /** Ends the page, though the list goes on. */
  void leaveTheRest() {
    next = last;
  }

  void leaveTheRestAfter(String cursor) {
    next = cursor;
  }

  String next() {
    return next;
  }
}
