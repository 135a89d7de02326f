package gavel.load.trace;

import java.util.List;

/** How the watchers of a rush fared. Each row stands for all who had the same gateway and times. */
public record Rushed(List<Row> rows, long lastCurrentAt) {
  public static final Rushed NONE = new Rushed(List.of(), Long.MIN_VALUE);
  public static final long NEVER = -1;

  /**
   * One watcher's.
   *
   * @param gateway the one that was first asked for the list
   * @param listMillis from being due until it had that list, or {@link #NEVER}
   * @param currentMillis from being due until it held all its lots, or {@link #NEVER}
   */
  public record Times(int gateway, long listMillis, long currentMillis) {}

  public record Row(Times times, int watchers) {}
}
