package gavel.load.trace;

import gavel.client.Json;
import gavel.load.plan.Cohort;
import gavel.load.plan.Plan;
import gavel.load.plan.PlannedBid;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What one worker process sent and received. Times are microseconds from the run's start.
 *
 * @param longestPass the longest time that the worker left its sockets unread
 */
public record Trace(
    Plan plan,
    Share share,
    long clockUncertainty,
    long longestPass,
    Effort effort,
    List<Placed> bids,
    List<Notice> notices,
    List<Sighting> sightings,
    List<Moves> moves,
    Links links,
    List<Turnover> turnover,
    Rushed rushed,
    List<Violation> violations) {

  public static final String SUFFIX = ".json.gz";

  /** A worker's slice of one kind of people. */
  public record Share(Role role, int index, int count) {
    /** Whom a worker plays. */
    public enum Role {
      BIDDERS,
      WATCHERS,
      NEWCOMERS;

      @Override
      public String toString() {
        return name().toLowerCase(Locale.ROOT);
      }
    }

    public String name() {
      return role + "-" + index;
    }
  }

  /**
   * What a worker did beside bidding and watching.
   *
   * @param cores how many it kept busy while the bids went on
   */
  public record Effort(double cores, Dials dials, Reads reads) {
    public static final Effort NONE = new Effort(0, new Dials(0, 0), new Reads(0, 0));
  }

  /** Connections that clients opened, and how many of them had to wait for a free file. */
  public record Dials(int made, int delayed) {}

  /** Pages' reads, and how many of them got no lasting answer. */
  public record Reads(int made, int failed) {}

  /** A bid and every request that was made under its key. */
  public record Placed(PlannedBid bid, List<Request> requests) {
    /** Whether every attempt was told that it left no record. */
    public boolean unrecorded() {
      return requests.stream()
          .flatMap(request -> request.attempts().stream())
          .allMatch(Request.Attempt::unrecorded);
    }

    /**
     * Whether the bidder takes {@code no_quorum} at its word and gives up. One in ten does, so that
     * the checker can look for bids that were recorded all the same.
     */
    public boolean abandoned() {
      List<Request.Attempt> attempts = requests.getFirst().attempts();
      return bid.id() % 10 == 0
          && bid.requests() == 1
          && !attempts.isEmpty()
          && attempts.getLast().code().equals("no_quorum")
          && unrecorded();
    }
  }

  /** Where a bidder was told that they stand, such as {@code outbid} or {@code won}. */
  public record Notice(String type, int bidder, int lot, long version, long at) {}

  /** A state of a lot that some connection was shown, and the first time that one was. */
  public record Sighting(int lot, State state, long at) {
    private static final Sighting ZERO = new Sighting(0, new State(0, "", 0, 0, 0, false, 0), 0);

    /** Adds another's numbers to this one's, or with a sign of -1 takes them away. */
    private Sighting shift(int sign, Sighting other) {
      State by = other.state;
      return new Sighting(
          lot,
          new State(
              state.version() + sign * by.version(),
              state.status(),
              state.price() + sign * by.price(),
              state.ask() + sign * by.ask(),
              state.bids() + sign * by.bids(),
              state.reserveMet(),
              state.endsAt() + sign * by.endsAt()),
          at + sign * other.at);
    }
  }

  /**
   * How one cohort's watchers moved from version to version of one lot, through one server.
   *
   * @param watchers counts each watcher once, and not always under the server that it used
   * @param rows groups of four: the time, the version left (-1 for none), the rise in version, and
   *     how many watchers made that move. The first two are differences from the previous group.
   */
  @SuppressWarnings("ArrayRecordComponent") // Millions of numbers, and never compared.
  public record Moves(int lot, Cohort cohort, int server, int watchers, long[] rows) {}

  /**
   * What befell the watchers' connections.
   *
   * @param lost connections that the server or the network ended
   * @param waits how many took each number of milliseconds from such a loss, or from being due to
   *     join, to holding every lot's state
   * @param unrecovered watchers who were still waiting for a state at the end
   */
  public record Links(
      int lost,
      Map<Long, Integer> waits,
      int unrecovered,
      int staleNotices,
      Streams streams,
      List<Recovery> recoveries) {
    public static final Links NONE = new Links(0, Map.of(), 0, 0, Streams.NONE, List.of());

    public Links plus(Links other) {
      Map<Long, Integer> all = new TreeMap<>(waits);
      other.waits.forEach((millis, count) -> all.merge(millis, count, Integer::sum));
      return new Links(
          lost + other.lost,
          all,
          unrecovered + other.unrecovered,
          staleNotices + other.staleNotices,
          streams.plus(other.streams),
          Stream.concat(recoveries.stream(), other.recoveries.stream()).toList());
    }
  }

  /** How many watchers came to a server, or lost it, in the 100 ms before {@code at}. */
  public record Turnover(int server, Kind kind, long at, int watchers) {
    /** What happened to them. */
    public enum Kind {
      JOINED,
      CURRENT_AGAIN,
      DISCONNECTED,
      HEARD_NOTHING;

      public boolean isLoss() {
        return this == DISCONNECTED || this == HEARD_NOTHING;
      }
    }
  }

  /**
   * The streams that pages dialled after the start.
   *
   * @param opened those that finished their handshakes
   * @param refused those whose handshakes got an error
   */
  public record Streams(int dialled, int atGateways, int opened, int refused) {
    public static final Streams NONE = new Streams(0, 0, 0, 0);

    Streams plus(Streams other) {
      return new Streams(
          dialled + other.dialled,
          atGateways + other.atGateways,
          opened + other.opened,
          refused + other.refused);
    }
  }

  /** From the first of some watchers losing its connection until all held every lot again. */
  public record Recovery(Cohort cohort, long from, long to, int watchers) {
    public static final long UNFINISHED = Long.MAX_VALUE;
  }

  /** In the file each sighting is the difference from the one before, which compresses better. */
  public void write(Path folder) throws IOException {
    Path file = folder.resolve(share.name() + SUFFIX);
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16)) {
      List<Sighting> differences = new ArrayList<>();
      Sighting previous = Sighting.ZERO;
      for (Sighting sighting : sightings) {
        differences.add(sighting.shift(-1, previous));
        previous = sighting;
      }
      Json.MAPPER.writeValue(out, with(differences));
    }
  }

  public static Trace read(Path file) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file), 1 << 16)) {
      Trace stored = Json.MAPPER.readValue(in, Trace.class);
      return stored.with(
          stored.sightings.stream()
              .gather(Gatherers.scan(() -> Sighting.ZERO, (sum, next) -> next.shift(1, sum)))
              .toList());
    }
  }

  private Trace with(List<Sighting> other) {
    return new Trace(
        plan,
        share,
        clockUncertainty,
        longestPass,
        effort,
        bids,
        notices,
        other,
        moves,
        links,
        turnover,
        rushed,
        violations);
  }
}
