package gavel.ledger;

import gavel.directory.Agent;
import gavel.ports.Link;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Pulse;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the ledger at the other end of a link is to be believed: it may be of another
 * cluster, or an earlier life of its name. A link's first message is a pulse, which says both.
 * Older releases say neither, and are believed.
 */
final class Vetting {
  private static final Logger LOG = LoggerFactory.getLogger(Vetting.class);

  /** What a pulse has changed. */
  enum News {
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
  private final Map<Link, Long> foundingOf = new HashMap<>();

  Vetting(String self, Lives lives, Agent agent) {
    this.self = self;
    this.lives = lives;
    this.agent = agent;
  }

  /** Says who this node is, and what it knows of these others. */
  void describe(Pulse.Builder pulse, Iterable<String> others) {
    agent.foundedAt().ifPresent(pulse::setFoundedAt);
    pulse.putLives(self, lives.of(self));
    others.forEach(other -> pulse.putLives(other, lives.of(other)));
  }

  /** Whether the message comes from another cluster that has the same secret. */
  boolean isForeign(Link link, Message message) {
    Pulse pulse = message.getPulse();
    boolean first = pulse.hasFoundedAt() && foundingOf.put(link, pulse.getFoundedAt()) == null;
    Long theirs = foundingOf.get(link);
    OptionalLong ours = agent.foundedAt();
    if (theirs == null || ours.isEmpty() || theirs == ours.getAsLong()) {
      return false;
    }
    if (theirs < ours.getAsLong() && pulse.containsLives(self) && agent.isOnlyNode()) {
      throw new IllegalStateException(
          "%s founded a new cluster, but is a member of the older one that %s is in; to rejoin that,"
                  .formatted(self, link.peer())
              + " start it on an empty folder without --found");
    }
    if (first) {
      LOG.atError()
          .addKeyValue("node", link.peer())
          .addKeyValue("address", link.peerAddress())
          .log("ignoring a ledger node of another cluster");
    }
    return true;
  }

  News heard(Link link, Pulse pulse) {
    News news = News.NONE;
    for (var life : pulse.getLivesMap().entrySet()) {
      if (!life.getKey().equals(self) && life.getValue() > lives.of(life.getKey())) {
        lives.record(life.getKey(), life.getValue());
        news = News.LATER_LIFE;
      }
    }
    if (pulse.containsLives(link.peer())) {
      lifeOf.merge(link, pulse.getLivesOrThrow(link.peer()), Math::max);
    }
    long own = pulse.getLivesOrDefault(self, 0);
    if (own > lives.of(self)) {
      lives.beginAfter(own);
      LOG.atWarn()
          .addKeyValue("says", link.peer())
          .log("this name has since run on another disk, so this one must be proven again");
      return News.OUTLIVED;
    }
    return news == News.NONE && isOutlived(link) ? News.SENDER_OUTLIVED : news;
  }

  boolean isOutlived(Link link) {
    Long life = lifeOf.get(link);
    return life != null && life < lives.of(link.peer());
  }

  /**
   * An answer to a survey may prove the asker, so the life that it proves must not be forgotten.
   */
  boolean mayAnswerSurvey(String peer) {
    return lives.isSynced(peer);
  }

  void closed(Link link) {
    lifeOf.remove(link);
    foundingOf.remove(link);
  }
}
