package gavel.ledger.archive;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.consensus.Raft;
import gavel.directory.Shards;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ports.Deadlines;
import gavel.ports.ObjectStore;
import gavel.protocol.Epoch;
import gavel.protocol.archive.ArchiveNote;
import gavel.protocol.archive.Run;
import gavel.protocol.raft.Position;
import gavel.protocol.wire.Reply.Status;
import java.io.IOException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether an owner may add to its shard's archive. Its run will outdate the last one, so its log
 * must first be shown to hold all of that, unless a vouch or a renewal gave the rest up. What
 * cannot be read shows nothing.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /**
   * @param last the name of the shard's last run, or ""
   * @param tail where that ends, unless it was given up and no vouch needs it
   * @param noted the end of the run that this owner's will follow, if a restore can reach it
   */
  private record Found(
      Controls controls,
      String last,
      ShardHistory.@Nullable Tail tail,
      ShardHistory.@Nullable Tail noted) {}

  private final Replica replica;
  private final Owner owner;
  private final LogStream stream;
  private final ShardHistory history;

  /** Has the run that this owner's will follow. A later one may have gone without a note. */
  private final ArchiveNote logged;

  private final Tenures tenures;
  private final Services services;
  private @Nullable VouchEnd vouchEnd;
  private boolean asking;
  private boolean stopping;
  private boolean confirming;
  private boolean checked;
  private boolean contradicted;
  private boolean damage;
  private boolean sharesSecret;
  private String unreadable = "";

  /** Why the archive cannot end a vouch's hold, while there is no {@link #vouchEnd}. */
  private String endless = "";

  private long nextAttempt;

  Succession(
      Replica replica,
      Owner owner,
      LogStream stream,
      ArchiveNote logged,
      Tenures tenures,
      Services services) {
    this.services = services;
    this.logged = logged;
    this.tenures = tenures;
    this.replica = replica;
    this.owner = owner;
    this.stream = stream;
    history = new ShardHistory(stream.archive.store(), stream.names, replica.shard());
  }

  long token() {
    return owner.fencingToken();
  }

  boolean isOwning() {
    return owner.equals(replica.owner());
  }

  /**
   * A shard that awaits its bookings may lack settled closes, so no restore may rest on it. A hold
   * of only some houses is archived, and outlasts a restore.
   */
  boolean mayArchive() {
    return checked && isOwning() && trouble().isEmpty() && !awaitsBooks();
  }

  private boolean isFenced() {
    return token() < stream.fenceOf(replica.shard());
  }

  String trouble() {
    if (isFenced()) {
      return "a vouch has shut this owner out of the archive; stop the nodes that were named as lost";
    }
    if (checked && Epoch.isVouched(token()) && awaitsBooks() && !contradicted) {
      return vouchEnd == null ? endless : vouchEnd.trouble();
    }
    return contradicted
        ? "the archive has a history that this owner lacks, so its nodes are on old disks"
        : unreadable;
  }

  /** Whether an earlier run could not be read, so that the next must begin with a snapshot. */
  boolean foundDamage() {
    return damage;
  }

  void forgetDamage() {
    damage = false;
  }

  void advance() {
    stopIfShutOut();
    if (vouchEnd != null && awaitsBooks()) {
      vouchEnd.advance();
    }
    if (checked || asking || !stream.isOpen() || replica.clock().now() < nextAttempt) {
      return;
    }
    asking = true;
    long fence = Epoch.start(Epoch.of(token()));
    boolean mustFence = Epoch.isVouched(token()) && stream.fenceOf(replica.shard()) < fence;

    stream
        .archive
        .background()
        .run(
            () -> {
              ObjectStore store = stream.archive.store();
              // It comes first, so the tail has all that the lost owners can ever settle.
              // They may not have heard of a renewal, and the present generation's comes last.
              for (int each = 1; mustFence && each <= stream.policy.getGeneration(); each++) {
                Controls.fence(store, stream.names, each, replica.shard(), fence);
              }
              return find(Controls.read(store, stream.names));
            },
            found -> {
              asking = false;
              unreadable = "";
              checked = stream.accepts(found.controls());
              damage = !logged.getRun().isEmpty() && found.noted() == null;
              if (found.noted() != null) {
                stream.watch(found.noted().name());
                stream.watch(found.noted().lastObject());
              }
              endless = isRenewed(found.last()) ? VouchEnd.RENEWED : VouchEnd.UNSHOWN;
              if (checked && isOwning() && !found.last().isEmpty()) {
                compare(found);
              }
              stopIfShutOut();
            },
            failure -> {
              asking = false;
              if (failure instanceof ObjectStore.DamagedException) {
                nextAttempt = replica.clock().now() + Deadlines.SEAL_POLL;
                unreadable =
                    "this owner cannot read the archive (%s); give every ledger the same 'archive' secrets, or if it is damaged and these are the newest disks, run gavel archive --renew"
                        .formatted(failure.getMessage());
              } else {
                stream.failed(failure);
              }
            });
  }

  private void stopIfShutOut() {
    if (!confirming
        && isOwning()
        && (stopping || isFenced() || (contradicted && someMemberIsSilent()))) {
      stopServing();
    }
  }

  /** With all of them present, a survey would only prove this disk again. */
  private boolean someMemberIsSilent() {
    return replica.raft().peers().stream().anyMatch(peer -> !peer.active());
  }

  /** Its receipts would be lost. Once unproven it needs every member, and so those who went on. */
  private void stopServing() {
    // Bids go on committing while the read is out.
    stopping = true;
    replica.withholdAnswers();
    // An owner that has merely been replaced, and does not know it yet, fails this read.
    confirming = true;
    owner.read(
        () -> ByteString.EMPTY,
        (status, _) ->
            services
                .loop()
                .execute(
                    () -> {
                      confirming = false;
                      if (status == Status.OK && isOwning()) {
                        LOG.atError().addKeyValue("shard", replica.shard()).log(trouble());
                        replica.shutOutBelow(stream.fenceOf(replica.shard()));
                      }
                    }));
  }

  private Found find(Controls controls) throws IOException {
    if (!sharesSecret && controls.isNamedBy(stream.policy)) {
      requireSharedSecret();
      sharesSecret = true;
    }
    String last = history.lastRun().orElse("");
    ShardHistory.Tail tail = null;
    if (isRenewed(last)
        ? Epoch.isVouched(token())
        : !last.isEmpty() && ObjectNames.generationOfRun(last) == stream.policy.getGeneration()) {
      try {
        tail = history.tail(last);
      } catch (ObjectStore.DamagedException e) {
        if (!isRenewed(last) && Epoch.of(token()) <= Epoch.of(ObjectNames.tokenOfRun(last))) {
          throw e;
        }
      }
    }
    return new Found(controls, last, tail, logged.getRun().isEmpty() ? null : noted(tail));
  }

  /** Whether a renewal has come since this run. */
  private boolean isRenewed(String run) {
    return !run.isEmpty() && ObjectNames.generationOfRun(run) < stream.policy.getGeneration();
  }

  /**
   * One secrets file must restore every shard, so each owner reads something of the directory's
   * owner. The policy's object is the first, but a rotation may since have dropped its secret.
   */
  private void requireSharedSecret() throws IOException {
    ObjectStore store = stream.archive.store();
    try {
      store.get(Controls.nameOf(stream.policy, stream.names));
    } catch (ObjectStore.DamagedException e) {
      store.get(
          new ShardHistory(store, stream.names, Shards.DIRECTORY).lastRun().orElseThrow(() -> e));
    }
  }

  /** A run and its objects share a secret, which a rotation may since have dropped. */
  private ShardHistory.@Nullable Tail noted(ShardHistory.@Nullable Tail last) throws IOException {
    String run = logged.getRun();
    try {
      ShardHistory.Tail end = last != null && last.name().equals(run) ? last : history.tail(run);
      boolean whole = end.gapless() && end.last().getIndex() >= logged.getThrough().getIndex();
      return whole && !history.chain(run, Run::hasSnapshot).isEmpty() ? end : null;
    } catch (ObjectStore.DamagedException _) {
      return null;
    }
  }

  private void compare(Found found) {
    ShardHistory.Tail tail = found.tail();
    long writer = ObjectNames.tokenOfRun(found.last());
    if (tail == null) {
      contradicted =
          writer > token()
              || ObjectNames.generationOfRun(found.last()) > stream.policy.getGeneration();
      return;
    }
    long epoch = Epoch.of(token());
    // This history had a later run, which the store has lost.
    boolean rolledBack = found.last().compareTo(logged.getRun()) < 0;
    boolean held =
        holds(replica.raft(), tail.last())
            && (!tail.run().getTenured()
                || tenures.cover(tail.run(), tail.last().getIndex())
                || (rolledBack && tenures.beginAfter(tail.run())));
    boolean renewed = isRenewed(found.last());
    contradicted =
        renewed ? writer > token() : writer >= token() || (!held && epoch == Epoch.of(writer));
    boolean fenced =
        IntStream.rangeClosed(tail.run().getGeneration(), stream.policy.getGeneration())
            .allMatch(it -> Epoch.of(found.controls().fenceOf(it, replica.shard())) == epoch);
    if (held && !rolledBack && fenced && epoch > Epoch.of(writer) && awaitsBooks()) {
      vouchEnd =
          new VouchEnd(
              replica,
              owner,
              stream.archive.background(),
              services,
              renewed,
              () -> history.lastStamp(found.last()));
    }
  }

  /** Of an entry that has left the memory, it can tell only if no vouch has come between. */
  static boolean holds(Raft raft, Position archived) {
    if (archived.getIndex() > raft.commitIndex()) {
      return false;
    }
    long term = raft.positionAt(Math.max(archived.getIndex(), raft.baseIndex())).getTerm();
    return archived.getIndex() >= raft.baseIndex()
        ? term == archived.getTerm()
        : term >= archived.getTerm() && Epoch.of(term) == Epoch.of(archived.getTerm());
  }

  private boolean awaitsBooks() {
    return replica.state().machine() instanceof AuctionMachine auction && auction.awaitsBooks();
  }
}
