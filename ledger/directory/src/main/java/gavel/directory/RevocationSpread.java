package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the answer to a revocation until most nodes of each shard with the house's sales have
 * it on their disks, beside a proven replica: an empty replacement says nothing of the machine that
 * it replaces. A shard that is then cut off from the directory takes commands only while it has one
 * of those nodes, from which its gateways read the list. The archive must have it too. A house's
 * bar or erasure waits for the archive alone.
 */
final class RevocationSpread {
  private static final long LOOK_NANOS = 40_000_000;

  /** The answer must go before its asker gives up, who can then ask again. */
  private static final long WAIT_MILLIS = Deadlines.PEER_CALL / 2;

  /** A pull that brings nothing but a revision, which from an older node is its copy's. */
  private static final Ask REVISION =
      Ask.newBuilder()
          .setPull(Pull.newBuilder().setSince(Long.MAX_VALUE).setSavedRevocations(true))
          .build();

  private record Wait(
      Fact fact, ArchivedRevisions archived, Answer answer, Consumer<Answer> reply, long until) {}

  private final Loop loop;
  private final DirectoryRecords copy;
  private final Host host;
  private final PeerCalls calls;
  private final AddressBook book;
  private final List<Wait> waits = new ArrayList<>();
  private final Set<String> asking = new HashSet<>();

  /** By node, its last word on what it has {@link #saved}. */
  private final Map<String, Answer> words = new HashMap<>();

  private long savedThrough = Long.MAX_VALUE;

  RevocationSpread(Loop loop, DirectoryRecords copy, Host host, PeerCalls calls, AddressBook book) {
    this.host = host;
    this.loop = loop;
    this.copy = copy;
    this.calls = calls;
    this.book = book;
  }

  void setSavedThrough(long revision) {
    savedThrough = revision;
  }

  /** What this node tells the directory's owner. */
  Answer saved() {
    var proven = Answer.ProvenShards.newBuilder();
    host.replicas().stream()
        .filter(ReplicaStatus::getProven)
        .forEach(replica -> proven.addShards(replica.getShard()));
    var facts =
        Facts.newBuilder()
            .setThrough(Math.min(savedThrough, copy.revision()))
            .setPartial(copy.isPartial());
    return Answer.newBuilder().setFacts(facts).setProven(proven).build();
  }

  void await(Answer answer, ArchivedRevisions archived, Consumer<Answer> reply) {
    Fact fact = awaitedBy(answer);
    if (fact == null) {
      reply.accept(answer);
      return;
    }
    waits.add(new Wait(fact, archived, answer, reply, loop.millis() + WAIT_MILLIS));
    if (waits.size() == 1) {
      loop.execute(this::look);
    }
  }

  private @Nullable Fact awaitedBy(Answer answer) {
    if (answer.hasRevocation()) {
      return copy.revocations().underKeyOf(answer.getRevocation());
    }
    return answer.getHouse().getChangesList().stream()
        .filter(it -> it.hasBidder() && !isApproval(it.getBidder()))
        .findFirst()
        .map(copy.houses()::factUnderKeyOf)
        .orElse(null);
  }

  /** These come in long lists, and to lose one lets nobody in. */
  private static boolean isApproval(HouseBidder change) {
    return !change.getErases() && change.getStatus() == HouseBidder.Status.APPROVED;
  }

  private void look() {
    words.put(book.self().getName(), saved());
    List<Wait> all = List.copyOf(waits);
    waits.clear();
    List<Runnable> replies = new ArrayList<>();
    for (Wait wait : all) {
      List<String> laggards = wait.fact.hasRevocation() ? laggards(wait.fact) : List.of();
      laggards.forEach(this::ask);
      boolean holds = wait.archived.has(wait.fact.getRevision()) && laggards.isEmpty();
      if (holds || loop.millis() >= wait.until) {
        List<String> nodes = laggards.stream().distinct().sorted().toList();
        Answer answer =
            wait.answer.toBuilder().setSpreading(!holds).addAllSpreadingTo(nodes).build();
        replies.add(() -> wait.reply.accept(answer));
      } else {
        waits.add(wait);
      }
    }
    if (!waits.isEmpty()) {
      loop.schedule(LOOK_NANOS, this::look);
    }
    replies.forEach(Runnable::run);
  }

  /** The nodes that may lack it, of those shards in which they are not a minority. */
  private List<String> laggards(Fact fact) {
    List<String> laggards = new ArrayList<>();
    for (int id : copy.houses().shardsWithSales(fact.getRevocation().getHouse())) {
      ShardRecord shard = copy.shard(id);
      List<String> voters = shard == null ? List.of() : shard.getVotersList();
      List<String> lacking =
          voters.stream().filter(it -> !hasSaved(it, id, fact.getRevision())).toList();
      if (2 * lacking.size() >= voters.size()) {
        laggards.addAll(lacking);
      }
    }
    return laggards;
  }

  /** A node of the previous release does not say which replicas it has. */
  private boolean hasSaved(String node, int shard, long revision) {
    Answer word = words.getOrDefault(node, Answer.getDefaultInstance());
    return !word.getFacts().getPartial()
        && word.getFacts().getThrough() >= revision
        && (!word.hasProven() || word.getProven().getShardsList().contains(shard));
  }

  private void ask(String name) {
    Node node = book.node(name);
    if (node != null && asking.add(name)) {
      calls.ask(
          node,
          REVISION,
          answer -> {
            asking.remove(name);
            words.put(name, answer);
          });
    }
  }
}
