package gavel.gateway.admission;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How many clients a process can hold.
 *
 * @param files that it may have open
 * @param bytes of memory that it may use for them
 */
public record Capacity(long files, long bytes) {
  /** A signed-in page with TLS and 49 watches, measured as resident memory. */
  private static final long BYTES_A_CONNECTION = 32 << 10;

  /** For links to ledgers and the JVM's own files. */
  private static final long RESERVED_FILES = 500;

  public static final Capacity MACHINE = ofMachine();

  private static Capacity ofMachine() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long bytes = Math.min(Runtime.getRuntime().maxMemory(), system.getTotalMemorySize() / 2);
    return new Capacity(system.getMaxFileDescriptorCount(), bytes);
  }

  /**
   * The most client sockets, with those that have none of so many places. Further ones wait to be
   * accepted. Files alone are no limit, since a container may allow millions.
   */
  public int sockets(int places) {
    long most = Math.min(files - reserve(), places + bytes / BYTES_A_CONNECTION);
    return Math.clamp(most, 1, Integer.MAX_VALUE);
  }

  /** The most places that leave files for those who wait for one, and for health checks. */
  public int mostPlaces() {
    return Math.clamp(files - 2 * reserve(), 1, Integer.MAX_VALUE);
  }

  /** How many places a gateway has unless it is told. */
  int places() {
    return Math.clamp(bytes / BYTES_A_CONNECTION, 1, mostPlaces());
  }

  private long reserve() {
    return Math.min(RESERVED_FILES, files / 8);
  }
}
