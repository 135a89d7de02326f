package gavel.ledger.peers;

import gavel.directory.Agent;
import gavel.ports.Link;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the ledger at the other end of a link is an earlier generation of its name, or
 * this node one of its own. A link's first message is a peer heartbeat, which names the
 * generations.
 */
public final class Vetting {
  private static final Logger LOG = LoggerFactory.getLogger(Vetting.class);

  /** What a peer heartbeat has changed. */
  public enum News {
    NONE,
    /**
     * Fellow members must hear of a later generation before they take an entry that readmits it.
     */
    LATER_GENERATION,
    /** The sender must be told that it has been outlived. */
    SENDER_OUTLIVED,
    /** This node has been outlived, and has begun a new generation in which nothing is proven. */
    OUTLIVED
  }

  private final String self;
  private final Generations generations;
  private final Agent agent;
  private final Absences absences;
  private final Map<Link, Long> generationOf = new HashMap<>();

  /**
   * Whether any peer heartbeat on a link has told of as many syncs as that generation is known to
   * have made.
   */
  private final Map<Link, Boolean> level = new HashMap<>();

  /**
   * By name, the address of a later generation, until the node at the directory's address knows.
   */
  private final Map<String, String> untold = new HashMap<>();

  public Vetting(String self, Absences absences, Generations generations, Agent agent) {
    this.absences = absences;
    this.self = self;
    this.generations = generations;
    this.agent = agent;
  }

  /**
   * Call at each tick, and before each message. If the disk is to be distrusted, a new generation
   * has begun.
   */
  public Absences.Step checkForAbsence(
      Supplier<List<Absences.Group>> groups, BooleanSupplier isLinked) {
    Absences.Step step = absences.advance(groups, isLinked);
    if (step == Absences.Step.DISTRUST_DISK) {
      generations.beginAfter(generations.of(self));
      LOG.warn("this node has not run for a while, so this disk must be proven again");
    }
    // Until the disk has the new generation, a restart must find the absence again.
    if (!isInQuestion() && generations.isSynced(self)) {
      absences.tellWitness();
    }
    return step;
  }

  /** Call at each tick, after {@link #checkForAbsence}. */
  public void noteReturn(Supplier<List<Absences.Group>> groups) {
    absences.noteReturn(groups);
  }

  /** Whether this node is back from an absence, and its fellows have yet to say what they saw. */
  public boolean isInQuestion() {
    return absences.isInQuestion();
  }

  /** See {@link Absences#isExcusedBy}. */
  public boolean isExcusedIn(Absences.Group group) {
    return absences.isExcusedBy(group.fellows());
  }

  public long ownGeneration() {
    return generations.of(self);
  }

  /**
   * Begins a generation after one of which a peer or the store has told. Distrust the disk next.
   */
  public void outlivedBy(long generation, String informant) {
    generations.beginAfter(generation);
    LOG.atWarn()
        .addKeyValue("says", informant)
        .log(
            "this name has since run on another disk or a later state of this one, so this disk must be proven again");
  }

  /** Says who this node is, and what it knows of these others. */
  public void describe(PeerHeartbeat.Builder heartbeat, Iterable<String> others) {
    heartbeat.putGenerations(self, generations.of(self)).setProgress(generations.progressOf(self));
    others.forEach(other -> heartbeat.putGenerations(other, generations.of(other)));
  }

  /** Tells one node how far it had got, which shows it if its witness went back with its disk. */
  public void remind(PeerHeartbeat.Builder heartbeat, String to) {
    heartbeat.setYourProgress(generations.progressOf(to));
    generations.clocks().least(to).ifPresent(heartbeat::setYourClock);
    absences.leftAt(to).ifPresent(heartbeat::setYouLeftAt);
    absences.backFor(to).ifPresent(heartbeat::setBackFor);
  }

  /** Notes the sender's own generation, even if nothing else that it says is believed yet. */
  public void introduced(Link link, PeerHeartbeat heartbeat) {
    if (heartbeat.containsGenerations(link.peer())) {
      generationOf.merge(link, heartbeat.getGenerationsOrThrow(link.peer()), Math::max);
    }
  }

  public News heard(Link link, PeerHeartbeat heartbeat) {
    News news = News.NONE;
    for (var generation : heartbeat.getGenerationsMap().entrySet()) {
      String node = generation.getKey();
      if (!node.equals(self)
          && !node.equals(link.peer())
          && generation.getValue() > generations.of(node)) {
        generations.record(node, generation.getValue());
        news = News.LATER_GENERATION;
      }
    }
    if (isLater(link)) {
      untold.remove(link.peer());
    }
    noteProgress(link, heartbeat);
    noteClocks(link.peer(), heartbeat);
    long own = heartbeat.getGenerationsOrDefault(self, 0);
    if (own > generations.of(self) || (own == generations.of(self) && wentBack(heartbeat))) {
      outlivedBy(own, link.peer());
      return News.OUTLIVED;
    }
    return news == News.NONE && isOutlived(link) ? News.SENDER_OUTLIVED : news;
  }

  private boolean wentBack(PeerHeartbeat reminder) {
    return reminder.getYourProgress() > generations.progressOf(self)
        || (reminder.hasYourClock() && generations.clocks().hasLostTime(reminder.getYourClock()));
  }

  private void noteClocks(String peer, PeerHeartbeat heartbeat) {
    // Any other may have been waiting in a link since before the absence.
    if (heartbeat.hasYourClock()) {
      absences.answered(peer, heartbeat);
    }
    if (heartbeat.hasClock()
        && heartbeat.getGenerationsOrDefault(peer, 0) == generations.of(peer)) {
      generations.clocks().heard(peer, heartbeat.getClock());
      absences.heard(peer, heartbeat.getClock());
    }
  }

  /** A node that went back with its witness may send entries before it reads that it has. */
  private void noteProgress(Link link, PeerHeartbeat heartbeat) {
    String peer = link.peer();
    long generation = heartbeat.getGenerationsOrDefault(peer, 0);
    generations.heardProgress(peer, generation, heartbeat.getProgress());
    boolean behind =
        generation == generations.of(peer)
            && heartbeat.getProgress() < generations.progressOf(peer);
    level.merge(link, !behind, Boolean::logicalOr);
  }

  /**
   * Call before a replica takes a message from this link. A generation counts only from then: until
   * it takes part in a shard it can promise nothing, and may be a second process that is about to
   * stop.
   *
   * @return whether that is a later generation, of which fellow members must hear at once
   */
  public boolean takesPart(Link link) {
    if (!isLater(link)) {
      return false;
    }
    generations.record(link.peer(), generationOf.getOrDefault(link, 0L));
    untold.put(link.peer(), link.peerAddress());
    return true;
  }

  /** Nodes that may be running on, outlived. News that came only at a fault could stop a shard. */
  public Set<String> untold() {
    untold
        .entrySet()
        .removeIf(generation -> generation.getValue().equals(agent.addressOf(generation.getKey())));
    return untold.keySet();
  }

  public boolean isLater(Link link) {
    return generationOf.getOrDefault(link, 0L) > generations.of(link.peer());
  }

  public boolean isOutlived(Link link) {
    Long generation = generationOf.get(link);
    return generation != null
        && (generation < generations.of(link.peer()) || !level.getOrDefault(link, true));
  }

  /**
   * An answer to a survey may prove the asker, so the generation that it proves must not be
   * forgotten.
   */
  public boolean mayAnswerSurvey(String peer) {
    return generations.isSynced(peer);
  }

  public void closed(Link link) {
    generationOf.remove(link);
    level.remove(link);
  }
}
