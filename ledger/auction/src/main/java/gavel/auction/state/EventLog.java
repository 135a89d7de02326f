package gavel.auction.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import gavel.protocol.auction.store.LogRow;
import gavel.protocol.auction.store.LoggedEvent;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Every event of one house's sales in this shard, in the order of applying. Positions count from 1.
 * A row is written for good when it is full, and the open one is kept under a key of its own.
 */
final class EventLog extends Cached {
  static final int ROW_EVENTS = 32;

  private final String house;
  private final Records records;

  /** The open row's events, as a LogRow encodes them. */
  private byte[] open;

  private int length;
  private long end;

  EventLog(String house, Records records) {
    this.house = house;
    this.records = records;
    LogRow found = records.find(Keys.openLogRow(house), LogRow.parser());
    LogRow row = found == null ? LogRow.getDefaultInstance() : found;
    end = row.getEnd();
    open = row.toBuilder().clearEnd().build().toByteArray();
    length = open.length;
  }

  /** The last position, or 0. */
  long end() {
    return end;
  }

  int heapBytes() {
    return open.length;
  }

  /** Returns the event's position. */
  long append(LoggedEvent event) {
    int size = CodedOutputStream.computeMessageSize(LogRow.EVENTS_FIELD_NUMBER, event);
    if (length + size > open.length) {
      open = Arrays.copyOf(open, (length + size) * 3 / 2);
    }
    try {
      CodedOutputStream.newInstance(open, length, size)
          .writeMessage(LogRow.EVENTS_FIELD_NUMBER, event);
    } catch (IOException e) {
      throw new AssertionError("the array has room", e);
    }
    length += size;
    if (++end % ROW_EVENTS == 0) {
      records.store().put(Keys.logRow(house, rowOf(end)).bytes(), Arrays.copyOf(open, length));
      length = 0;
    }
    return end;
  }

  @Override
  void writeLate(Records records) {
    // Two messages in a row decode as one.
    byte[] rest = LogRow.newBuilder().setEnd(end).build().toByteArray();
    byte[] row = Arrays.copyOf(open, length + rest.length);
    System.arraycopy(rest, 0, row, length, rest.length);
    records.store().put(Keys.openLogRow(house).bytes(), row);
  }

  Reader reader() {
    return new Reader();
  }

  private static long rowOf(long position) {
    return (position - 1) / ROW_EVENTS;
  }

  /** Reads events, and keeps the last full row in hand, since the next is often in it. */
  final class Reader {
    private long rowNumber = -1;
    private byte @Nullable [] row;

    LoggedEvent at(long position) {
      boolean isOpen = rowOf(position) == rowOf(end + 1);
      if (!isOpen && rowNumber != rowOf(position)) {
        rowNumber = rowOf(position);
        row = records.store().get(Keys.logRow(house, rowNumber).bytes());
      }
      byte[] bytes = isOpen ? open : row;
      if (bytes == null || position > end) {
        throw new IllegalStateException("house " + house + " lacks event " + position);
      }
      try {
        var in = CodedInputStream.newInstance(bytes);
        for (long before = (position - 1) % ROW_EVENTS; before > 0; before--) {
          in.skipField(in.readTag());
        }
        in.readTag();
        int size = in.readRawVarint32();
        return LoggedEvent.parser().parseFrom(bytes, in.getTotalBytesRead(), size);
      } catch (IOException e) {
        throw new IllegalStateException("a row of house " + house + "'s log is damaged", e);
      }
    }
  }
}
