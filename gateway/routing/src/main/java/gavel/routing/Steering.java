package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BroadcasterPool;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Steer;
import gavel.protocol.directory.Targets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lane's visitors which gateways and broadcasters to use for a sale, and the directory what
 * this gateway can take. It sets only the cost of serving a crowd: any list is safe, even an empty
 * one.
 */
public final class Steering {
  private static final int MAX_SALES = 4096;

  /** Anyone can name sales, and the lane's other questions must still have room. */
  private static final int MAX_ASKING = 64;

  /** An older list is given only if no new one can be had. */
  private static final long USABLE_MILLIS = 10 * Deadlines.OFFER;

  private static final class Entry {
    final List<Consumer<Targets>> waiting = new ArrayList<>();
    Targets targets = Targets.getDefaultInstance();
    long staleAt = Long.MIN_VALUE;
    boolean asking;
  }

  private final Loop loop;
  private final Router router;
  private final String cell;
  private final String region;
  private final SequencedMap<String, Entry> bySale = new LinkedHashMap<>();
  private final Entry pool = new Entry();
  private final Seating seating;
  private int asking;

  /** For one of a process's {@code lanes}. */
  public Steering(Loop loop, Router router, String cell, String region, int lanes) {
    this.region = region;
    seating = new Seating(lanes, loop.nanos());
    this.loop = loop;
    this.router = router;
    this.cell = cell;
  }

  /** Repeats the gateway's offer from now on. One of its lanes does this. */
  public void offer(Supplier<GatewayOffer> offer, Consumer<Answer> heed) {
    router.ask(
        Ask.newBuilder().setOffer(offer.get()).build(),
        outcome -> {
          if (outcome instanceof Outcome.Done<Answer>(Answer answer)) {
            heed.accept(answer);
          }
          loop.schedule(againMillis(outcome) * 1_000_000, () -> offer(offer, heed));
        });
  }

  /**
   * Yields a sale's gateways, with the pool if there are broadcasters. Calls back at once, unless
   * nobody has lately asked about the sale.
   */
  public void targets(String sale, Consumer<Targets> done) {
    Entry entry = bySale.computeIfAbsent(sale, _ -> new Entry());
    if (bySale.size() > MAX_SALES) {
      bySale.pollFirstEntry();
    }
    get(
        entry,
        Steer.newBuilder().setSale(sale).setCell(cell),
        gateways -> {
          if (gateways.getHasBroadcasters()) {
            pool(broadcasters -> done.accept(gateways.toBuilder().setPool(broadcasters).build()));
          } else {
            done.accept(gateways);
          }
        });
  }

  public void pool(Consumer<BroadcasterPool> done) {
    get(pool, Steer.newBuilder().setPool(true), targets -> done.accept(targets.getPool()));
  }

  /** See {@link Seating#lineUp}. Call when a pool has been yielded. */
  public List<String> broadcastersFor(String sale) {
    return seating.lineUp(sale, loop.millis());
  }

  /** See {@link Seating#destination}. Call when a pool has been yielded. */
  public @Nullable String destination(String sale, String own) {
    return seating.destination(sale, own, loop.millis());
  }

  private void get(Entry entry, Steer.Builder question, Consumer<Targets> done) {
    long now = loop.millis();
    boolean hasRoom = asking < MAX_ASKING || question.getPool();
    if (now >= entry.staleAt && !entry.asking && hasRoom && router.isConnected()) {
      ask(question, entry);
    }
    if (entry.asking && now - USABLE_MILLIS > entry.staleAt) {
      entry.waiting.add(done);
    } else {
      done.accept(entry.targets);
    }
  }

  private void ask(Steer.Builder question, Entry entry) {
    asking++;
    entry.asking = true;
    router.ask(
        Ask.newBuilder().setSteer(question.setRegion(region)).build(),
        outcome -> {
          asking--;
          entry.asking = false;
          entry.staleAt = loop.millis() + againMillis(outcome);
          if (outcome instanceof Outcome.Done<Answer>(Answer answer) && answer.hasTargets()) {
            entry.targets = answer.getTargets();
            if (question.getPool()) {
              seating.take(entry.targets.getPool(), answer.getAgainMs(), loop.millis());
            }
          }
          List<Consumer<Targets>> waiting = List.copyOf(entry.waiting);
          entry.waiting.clear();
          waiting.forEach(done -> done.accept(entry.targets));
        });
  }

  private static long againMillis(Outcome<Answer> outcome) {
    return outcome instanceof Outcome.Done<Answer>(Answer answer)
        ? Math.max(Deadlines.OFFER, answer.getAgainMs())
        : Deadlines.OFFER;
  }
}
