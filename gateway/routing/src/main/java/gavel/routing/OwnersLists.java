package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.ListRevocations;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds to a stale list of revoked tokens what the nodes that own shards know. A revocation is
 * confirmed once it has reached the shards with its house's sales, so other nodes may lack it.
 */
final class OwnersLists {
  private static final long TRUSTED_MILLIS = Deadlines.SILENCE;

  /** So soon that a steady flow of bids never waits. */
  private static final long REREAD_MILLIS = 2 * Deadlines.REVOCATION_POLL;

  private static final class Reads {
    /** When the last that succeeded began. */
    long readAt = Long.MIN_VALUE;

    boolean isReading;
  }

  private final Loop loop;
  private final Questions questions;
  private final Runnable onRead;
  private final Map<Link, Reads> byOwner = new HashMap<>();

  OwnersLists(Loop loop, Questions questions, Runnable onRead) {
    this.loop = loop;
    this.questions = questions;
    this.onRead = onRead;
  }

  /** Whether the list has what this node lately knew. It asks the node if that is due. */
  boolean hasRead(Link owner, Permit list, long now) {
    Reads reads = byOwner.computeIfAbsent(owner, _ -> new Reads());
    if (!reads.isReading && reads.readAt <= now - REREAD_MILLIS) {
      reads.isReading = true;
      read(owner, list, list.revision(), reads);
    }
    return reads.readAt > now - TRUSTED_MILLIS;
  }

  void closed(Link link) {
    byOwner.remove(link);
  }

  private void read(Link owner, Permit list, long since, Reads reads) {
    long begunAt = loop.millis();
    var news = ListRevocations.newBuilder().setSince(since);
    questions.askOnly(
        owner,
        Ask.newBuilder().setListRevocations(news).build(),
        outcome -> {
          if (!(outcome instanceof Outcome.Done<Answer>(Answer answer)) || !answer.hasFacts()) {
            reads.isReading = false;
            return;
          }
          Facts page = answer.getFacts();
          page.getFactsList().forEach(fact -> list.add(fact.getRevocation()));
          if (page.getMore()) {
            read(owner, list, page.getThrough(), reads);
          } else {
            reads.isReading = false;
            reads.readAt = begunAt;
            onRead.run();
          }
        });
  }
}
