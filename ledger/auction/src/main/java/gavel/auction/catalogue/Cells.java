package gavel.auction.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.auction.state.Keys;
import gavel.auction.state.Records;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.store.FileCells;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides between a file's cell and the value that the sale has, for any field of a lot, a bidder
 * or a client's bid. It is a three-way merge, whose base is the cell of the last file. No edit has
 * to report here: one shows as a value that differs from that base.
 */
public final class Cells {
  /** How a refusal of a {@link Verdict#DOUBTFUL} cell ends. */
  public static final String REMEDY =
      "correct the cell, or say whether to keep or replace edits by hand (edits)";

  /** A base that no cell and no value equals. */
  static final long UNKNOWN = -1;

  /** For cells that are kept with no file to weigh. */
  static final OnEdits UNTOLD = OnEdits.REFUSE_FILE;

  private static final int MAX_REPLACED = 8;

  public enum Verdict {
    /** The sale has that value already. */
    AGREES,
    APPLIES,
    /** An edit by hand is newer than the cell, and stays. */
    OUTDATED,
    /** Either the cell or an edit by hand may be the newer. */
    DOUBTFUL
  }

  private final FileCells stored;
  private final FileCells.Builder now;
  private final OnEdits told;

  public Cells(Records records, Keys key, OnEdits told) {
    this(records.find(key, FileCells.parser()), told);
  }

  Cells(@Nullable FileCells stored, OnEdits told) {
    this.stored = stored == null ? FileCells.getDefaultInstance() : stored;
    now = this.stored.toBuilder();
    this.told = told;
  }

  /** A value as it is compared and kept. Only an empty one gives 0. */
  public static long mark(Object value) {
    String text =
        value instanceof List<?> list
            ? String.join("\0", list.stream().map(Object::toString).toList())
            : value.toString();
    if (value instanceof Number number) {
      return number.longValue();
    }
    return text.isEmpty() ? 0 : ByteBuffer.wrap(Records.sha256(text.getBytes(UTF_8))).getLong() | 1;
  }

  /** The last file's cell, if any has given one. */
  public @Nullable Long last(int field) {
    var cell = find(field);
    return cell == null ? null : cell.getLast();
  }

  /** Takes a value as the base of a field that has none. */
  public void assume(int field, long value) {
    if (find(field) == null) {
      now.addCellsBuilder().setField(field).setLast(value);
    }
  }

  /** Judges a cell. One that has no base is doubtful, unless it agrees or fills a blank. */
  Verdict weigh(int field, long cell, long present) {
    var known = find(field);
    if (cell == present) {
      return Verdict.AGREES;
    }
    if (known != null && cell == known.getLast()) {
      return Verdict.OUTDATED;
    }
    boolean wasReplaced = known != null && known.getReplacedList().contains(cell);
    return isEdited(field, present) || wasReplaced ? doubt() : Verdict.APPLIES;
  }

  /** Whether the sale's value is not the one that files have left. */
  boolean isEdited(int field, long present) {
    Long last = last(field);
    return present != (last == null ? 0 : last);
  }

  /** What becomes of a doubtful cell, by the word of the file's sender. */
  public Verdict doubt() {
    return switch (told) {
      case KEEP_EDITS -> Verdict.OUTDATED;
      case REPLACE_EDITS -> Verdict.APPLIES;
      case REFUSE_FILE, UNRECOGNIZED -> Verdict.DOUBTFUL;
    };
  }

  /**
   * Makes a cell the base for the next file.
   *
   * @param present the sale's value before this file
   */
  public void note(int field, long cell, long present) {
    assume(field, cell);
    var known = find(field);
    if (known == null || known.getLast() == cell) {
      return;
    }
    Stream<Long> replaced = known.getLast() == present ? Stream.of() : Stream.of(known.getLast());
    List<Long> latest =
        Stream.concat(replaced, known.getReplacedList().stream())
            .filter(value -> value != cell)
            .distinct()
            .limit(MAX_REPLACED)
            .toList();
    known.setLast(cell).clearReplaced().addAllReplaced(latest);
  }

  /** Puts any later cell with this value in doubt, since staff have taken it away. */
  void noteReplaced(int field, long value) {
    assume(field, 0);
    var known = Objects.requireNonNull(find(field));
    if (!all(field).contains(value)) {
      var older = known.getReplacedList().stream().limit(MAX_REPLACED - 1).toList();
      known.clearReplaced().addReplaced(value).addAllReplaced(older);
    }
  }

  /** Every value that is kept for a field, the last one first. */
  public List<Long> all(int field) {
    var known = find(field);
    return known == null
        ? List.of()
        : Stream.concat(Stream.of(known.getLast()), known.getReplacedList().stream()).toList();
  }

  /** Keeps a value beside the highest of a field's others, up to {@code max} in all. */
  public void add(int field, long value, int max) {
    List<Long> others =
        all(field).stream()
            .filter(other -> other != value)
            .sorted(Comparator.reverseOrder())
            .limit(max - 1)
            .toList();
    assume(field, value);
    Objects.requireNonNull(find(field)).setLast(value).clearReplaced().addAllReplaced(others);
  }

  /** The record, for what it holds besides cells. */
  FileCells.Builder record() {
    return now;
  }

  boolean hasChanged() {
    return !now.build().equals(stored);
  }

  public FileCells toKeep() {
    return now.build();
  }

  private FileCells.Cell.@Nullable Builder find(int field) {
    for (int i = 0; i < now.getCellsCount(); i++) {
      if (now.getCellsOrBuilder(i).getField() == field) {
        return now.getCellsBuilder(i);
      }
    }
    return null;
  }

  /** Says of a doubtful cell what the sale has, and what would settle it. */
  static String doubtful(String present) {
    return "differs from the sale's %s, which was set by hand and may be the newer; %s"
        .formatted(present, REMEDY);
  }
}
