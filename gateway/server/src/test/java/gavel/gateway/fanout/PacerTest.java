package gavel.gateway.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane that can write 150,000 times a second sweeps through a link, in virtual time. */
@ParameterizedClass
@MethodSource("bursts")
class PacerTest {
  private static final long MS = 1_000_000;
  private static final long WRITE_NANOS = 1_000 * MS / 150_000;
  private static final int LINK_QUEUE = 2_000;
  private static final int SECONDS = 3;
  private static final long NEVER = 1_000_000 * MS;

  private record Pong(long at, Pacer.Probe probe) {}

  private record Result(int writesASecond, int dropped, int writesAPing) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Bursts bursts;
  private int packetsAWrite = 1;

  PacerTest(Bursts bursts) {
    this.bursts = bursts;
  }

  static List<Bursts> bursts() {
    return List.of(Bursts.GATEWAY, Bursts.BROADCASTER);
  }

  @Test
  void aFullQueueDrainsBeforeTheSweepGoesOn() {
    var pacer = new Pacer(1, bursts);
    var awaited = new ArrayDeque<Pacer.Probe>();
    while (!pacer.isFull(0)) {
      awaited.add(timed(pacer, 0));
      awaited.getLast().ping(0);
      pacer.sent(awaited.getLast());
    }
    assertThat(awaited).hasSize(bursts.queuedPings() + 1);
    while (pacer.isFull(MS)) {
      pacer.answered(awaited.remove(), MS);
    }
    // The pongs have also widened the window a little.
    assertThat(awaited).hasSizeBetween(bursts.resumingPings(), bursts.resumingPings() + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 40, 100})
  void fillsASlowLinkWithoutOverflowingIt(int tripMillis) {
    Result result = sweep(60_000, tripMillis * MS, () -> 0);
    assertThat(result.dropped()).isZero();
    assertThat(result.writesASecond()).isGreaterThan(54_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 40})
  void soItDoesWithWritesOfSeveralPackets(int tripMillis) {
    packetsAWrite = 7;
    Result result = sweep(60_000, tripMillis * MS, () -> 0);
    assertThat(result.dropped()).isZero();
    assertThat(packetsAWrite * result.writesASecond()).isGreaterThan(50_000);
  }

  @Test
  void leavesAFastLinkAlone() {
    assertThat(sweep(1_000_000, MS, () -> 0).writesASecond()).isGreaterThan(145_000);
  }

  @Test
  void seldomPingsWhileTheQueueKeepsEmptying() {
    assertThat(sweep(1_000_000, MS / 10, () -> 0).writesAPing()).isGreaterThan(200);
  }

  @Test
  void isBehindWhileAPingIsOverdueAndNoLaterOneIsAnswered() {
    var pacer = new Pacer(1, bursts);
    List<Pacer.Probe> probes = List.of(timed(pacer, MS), timed(pacer, MS));
    for (Pacer.Probe probe : probes) {
      probe.ping(0);
      pacer.sent(probe);
    }
    assertThat(pacer.isBehind(MS)).isFalse();
    assertThat(pacer.isBehind(5 * MS)).isTrue();
    assertThat(pacer.isBehind(5_000 * MS)).isFalse();
    pacer.answered(probes.getLast(), 5 * MS);
    assertThat(pacer.isBehind(5 * MS)).isFalse();
  }

  @Test
  void doesNotMistakeJitterForAQueue() {
    LongSupplier jitter = () -> (long) (random.nextExponential() * 20 * MS);
    assertThat(sweep(60_000, 40 * MS, jitter).writesASecond()).isGreaterThan(54_000);
  }

  @Test
  void goesOnWhenSomeClientsStopAnswering() {
    Result result = sweep(60_000, MS, () -> random.nextInt(100) == 0 ? NEVER : 0);
    assertThat(result.dropped()).isZero();
    assertThat(result.writesASecond()).isGreaterThan(54_000);
  }

  @Test
  void givesUpOnPingsThatAreNeverAnswered() {
    var pacer = new Pacer(1, bursts);
    for (int i = 0; i < 20; i++) {
      Pacer.Probe probe = timed(pacer, MS);
      probe.ping(MS);
      pacer.sent(probe);
    }
    assertThat(pacer.isFull(Pacer.TIMEOUT_NANOS)).isTrue();
    assertThat(pacer.isFull(Pacer.TIMEOUT_NANOS + 5 * MS)).isFalse();
  }

  @Test
  void aRunOfClientsThatAreSlowToAnswerDoesNotStopTheSweep() {
    var pacer = new Pacer(1, bursts);
    Pacer.Probe near = timed(pacer, MS);
    near.ping(0);
    pacer.sent(near);
    pacer.answered(near, MS);
    for (int i = 0; i < 20; i++) {
      Pacer.Probe slow = timed(pacer, 20_000 * MS);
      slow.ping(MS);
      pacer.sent(slow);
    }
    assertThat(pacer.isFull(Pacer.TIMEOUT_NANOS + 5 * MS)).isFalse();
  }

  @Test
  void neverWaitsForClientsThatHaveNotAnsweredBefore() {
    var pacer = new Pacer(1, bursts);
    for (int i = 0; i < 1_000; i++) {
      var probe = new Pacer.Probe();
      probe.ping(0);
      pacer.sent(probe);
    }
    assertThat(pacer.isFull(0)).isFalse();
  }

  private static Pacer.Probe timed(Pacer pacer, long trip) {
    var probe = new Pacer.Probe();
    probe.ping(-trip);
    pacer.answered(probe, 0);
    return probe;
  }

  private Result sweep(int linkRate, long trip, LongSupplier clientDelay) {
    var pacer = new Pacer(1, bursts);
    var probes = Stream.generate(() -> timed(pacer, trip)).limit(2_000).toList();
    var pongs = new PriorityQueue<>(Comparator.comparingLong(Pong::at));
    long packetNanos = 1_000 * MS / linkRate;
    long linkFreeAt = 0;
    int writes = 0;
    int dropped = 0;
    int pings = 0;
    for (long now = 0; now < SECONDS * 1_000 * MS; now += WRITE_NANOS) {
      while (!pongs.isEmpty() && pongs.element().at() <= now) {
        pacer.answered(pongs.remove().probe(), now);
      }
      if (pacer.isFull(now)) {
        continue;
      }
      boolean lost = linkFreeAt - now > LINK_QUEUE * packetNanos;
      if (lost) {
        dropped++;
      } else {
        linkFreeAt = Math.max(linkFreeAt, now) + packetsAWrite * packetNanos;
      }
      pacer.wrote(1_400 * packetsAWrite - 1);
      Pacer.Probe probe = probes.get(++writes / Pacer.SOCKETS_A_PROBE % probes.size());
      if (writes % Pacer.SOCKETS_A_PROBE == 0 && pacer.wantsPing() && probe.ping(now)) {
        pings++;
        pacer.sent(probe);
        pongs.add(new Pong(linkFreeAt + trip + (lost ? 200 * MS : clientDelay.getAsLong()), probe));
      }
    }
    return new Result(writes / SECONDS, dropped, writes / pings);
  }
}
