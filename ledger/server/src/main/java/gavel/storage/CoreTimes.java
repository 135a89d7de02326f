package gavel.storage;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How Linux has spent the cores that this process may use, in clock ticks since boot.
 *
 * @param own this process's part of the total
 */
record CoreTimes(long total, long idle, long own) {
  private static final int MOST_IDLE_PERCENT = 3;

  /** A ledger that fills its own machine, as in a storm or a warm-up, uses more than this. */
  private static final int MOST_OWN_PERCENT = 40;

  private static final Pattern ALLOWED = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");

  /** User, nice, system, idle, waiting for a disk, two kinds of interrupt, and stolen. */
  private static final Pattern CORE = Pattern.compile("cpu(\\d+) ((?:\\d+ ){7}\\d+)");

  /** Null on a system that does not say. */
  static @Nullable CoreTimes read(Path proc) {
    try {
      return parse(proc);
    } catch (IOException e) {
      return null;
    }
  }

  private static CoreTimes parse(Path proc) throws IOException {
    Matcher mask = ALLOWED.matcher(text(proc.resolve("self/status")));
    if (!mask.find()) {
      throw new IOException("no list of allowed cores");
    }
    var allowed = new BigInteger(mask.group(1).replace(",", ""), 16);
    long total = 0;
    long idle = 0;
    for (Matcher core = CORE.matcher(text(proc.resolve("stat"))); core.find(); ) {
      if (allowed.testBit(Integer.parseInt(core.group(1)))) {
        long[] ticks = Arrays.stream(core.group(2).split(" ")).mapToLong(Long::parseLong).toArray();
        total += Arrays.stream(ticks).sum();
        idle += ticks[3] + ticks[4];
      }
    }
    // User and system time are the 12th and 13th fields after the name, which may hold spaces.
    String stat = text(proc.resolve("self/stat"));
    String[] fields = stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1);
    return new CoreTimes(total, idle, Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
  }

  private static String text(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1);
  }

  /** Whether the cores have been full, and mostly with other programs' work. */
  boolean isCrowdedSince(CoreTimes before) {
    return isFullSince(before)
        && 100 * (own - before.own) < MOST_OWN_PERCENT * (total - before.total);
  }

  boolean isFullSince(CoreTimes before) {
    return 100 * (idle - before.idle) <= MOST_IDLE_PERCENT * (total - before.total);
  }
}
