package gavel.ledger.peers;

import gavel.directory.Agent;
import gavel.ports.Link;
import gavel.protocol.wire.Pulse;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the ledger at the other end of a link is an earlier life of its name, or this
 * node one of its own. A link's first message is a pulse, which names the lives.
 */
public final class Vetting {
  private static final Logger LOG = LoggerFactory.getLogger(Vetting.class);

  /** What a pulse has changed. */
  public enum News {
    NONE,
    /** Fellow members must hear of a later life before they take an entry that readmits it. */
    LATER_LIFE,
    /** The sender must be told that it has been outlived. */
    SENDER_OUTLIVED,
    /** This node has been outlived, and has begun a new life in which nothing is proven. */
    OUTLIVED
  }

  private final String self;
  private final Lives lives;
  private final Agent agent;
  private final Map<Link, Long> lifeOf = new HashMap<>();

  /** Whether any pulse on a link has told of as many syncs as that life is known to have made. */
  private final Map<Link, Boolean> level = new HashMap<>();

  /** By name, the address of a later life, until the node at the directory's address knows. */
  private final Map<String, String> untold = new HashMap<>();

  public Vetting(String self, Lives lives, Agent agent) {
    this.self = self;
    this.lives = lives;
    this.agent = agent;
  }

  /** Says who this node is, and what it knows of these others. */
  public void describe(Pulse.Builder pulse, Iterable<String> others) {
    pulse.putLives(self, lives.of(self)).setProgress(lives.progressOf(self));
    others.forEach(other -> pulse.putLives(other, lives.of(other)));
  }

  /** Tells one node how far it had got, which shows it if its witness went back with its disk. */
  public void remind(Pulse.Builder pulse, String to) {
    pulse.setYourProgress(lives.progressOf(to));
  }

  /** Notes the sender's own life, even if nothing else that it says is believed yet. */
  public void introduced(Link link, Pulse pulse) {
    if (pulse.containsLives(link.peer())) {
      lifeOf.merge(link, pulse.getLivesOrThrow(link.peer()), Math::max);
    }
  }

  public News heard(Link link, Pulse pulse) {
    News news = News.NONE;
    for (var life : pulse.getLivesMap().entrySet()) {
      String node = life.getKey();
      if (!node.equals(self) && !node.equals(link.peer()) && life.getValue() > lives.of(node)) {
        lives.record(node, life.getValue());
        news = News.LATER_LIFE;
      }
    }
    if (isLater(link)) {
      untold.remove(link.peer());
    }
    noteProgress(link, pulse);
    long own = pulse.getLivesOrDefault(self, 0);
    boolean wentBack = own == lives.of(self) && pulse.getYourProgress() > lives.progressOf(self);
    if (own > lives.of(self) || wentBack) {
      lives.beginAfter(own);
      LOG.atWarn()
          .addKeyValue("says", link.peer())
          .log(
              "this name has since run on another disk or a later state of this one, so this disk must be proven again");
      return News.OUTLIVED;
    }
    return news == News.NONE && isOutlived(link) ? News.SENDER_OUTLIVED : news;
  }

  /** A node that went back with its witness may send entries before it reads that it has. */
  private void noteProgress(Link link, Pulse pulse) {
    String peer = link.peer();
    long life = pulse.getLivesOrDefault(peer, 0);
    lives.heardProgress(peer, life, pulse.getProgress());
    boolean behind = life == lives.of(peer) && pulse.getProgress() < lives.progressOf(peer);
    level.merge(link, !behind, Boolean::logicalOr);
  }

  /**
   * Call before a replica takes a message from this link. A life counts only from then: until it
   * takes part in a shard it can promise nothing, and may be a second process that is about to
   * stop.
   *
   * @return whether that is a later life, of which fellow members must hear at once
   */
  public boolean takesPart(Link link) {
    if (!isLater(link)) {
      return false;
    }
    lives.record(link.peer(), lifeOf.getOrDefault(link, 0L));
    untold.put(link.peer(), link.peerAddress());
    return true;
  }

  /** Nodes that may be running on, outlived. News that came only at a fault could stop a shard. */
  public Set<String> untold() {
    untold.entrySet().removeIf(life -> life.getValue().equals(agent.addressOf(life.getKey())));
    return untold.keySet();
  }

  public boolean isLater(Link link) {
    return lifeOf.getOrDefault(link, 0L) > lives.of(link.peer());
  }

  public boolean isOutlived(Link link) {
    Long life = lifeOf.get(link);
    return life != null && (life < lives.of(link.peer()) || !level.getOrDefault(link, true));
  }

  /**
   * An answer to a survey may prove the asker, so the life that it proves must not be forgotten.
   */
  public boolean mayAnswerSurvey(String peer) {
    return lives.isSynced(peer);
  }

  public void closed(Link link) {
    lifeOf.remove(link);
    level.remove(link);
  }
}
