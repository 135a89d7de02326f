package gavel.ledger.archive;

import static gavel.ledger.packs.PackCopier.Search.GOES_ON;
import static gavel.ledger.packs.PackCopier.Search.OVER;
import static gavel.ledger.packs.PackCopier.Search.PAUSED;

import com.google.protobuf.ByteString;
import gavel.ledger.packs.PackCopier;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.ShardState;
import gavel.ports.Loop;
import gavel.protocol.directory.Policy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The archive as the last place in which a running node looks for packs, as after a restore. */
public final class PackReserve implements PackCopier.Reserve {
  /** An object that was missing may have been put back, so a search that failed is repeated. */
  private static final long AFRESH_MILLIS = 60_000;

  private static final Logger LOG = LoggerFactory.getLogger(PackReserve.class);

  private record Search(ShardState state, ArchivedPacks packs) {}

  private final @Nullable Archive archive;
  private final @Nullable ColdPacks cold;
  private final Loop loop;
  private final Supplier<@Nullable Policy> policy;
  private final Map<Integer, Search> searches = new HashMap<>();
  private final Map<Integer, Long> afreshAt = new HashMap<>();

  public PackReserve(
      @Nullable Archive archive,
      @Nullable ColdPacks cold,
      Loop loop,
      Supplier<@Nullable Policy> policy) {
    this.cold = cold;
    this.archive = archive;
    this.loop = loop;
    this.policy = policy;
  }

  @Override
  public void fetch(Replica replica, List<ByteString> ids) {
    if (cold != null) {
      cold.fetch(replica, ids);
    }
  }

  @Override
  public void supply(Replica replica, List<ByteString> ids, Consumer<Boolean> done) {
    if (cold == null) {
      done.accept(true);
    } else {
      cold.supply(replica, ids, done);
    }
  }

  @Override
  public void copySome(Replica replica, Consumer<PackCopier.Search> done) {
    Policy known = policy.get();
    if (archive == null || known == null) {
      done.accept(archive == null ? OVER : PAUSED);
      return;
    }
    int shard = replica.shard();
    Search search = searches.get(shard);
    if (search == null
        || !search.state().equals(replica.state())
        || loop.millis() >= afreshAt.getOrDefault(shard, Long.MAX_VALUE)) {
      var clusters = List.of(known.getClusterId(), known.getParentId());
      search = new Search(replica.state(), new ArchivedPacks(archive.store(), clusters, shard));
      searches.put(shard, search);
      afreshAt.remove(shard);
    }
    ArchivedPacks packs = search.packs();
    archive
        .background()
        .run(
            () ->
                packs.hasPart() || packs.nextSnapshot()
                    ? Optional.of(packs.nextPart())
                    : Optional.<Map<ByteString, byte[]>>empty(),
            part -> {
              part.ifPresent(found -> found.forEach(replica.state()::takePack));
              if (part.isEmpty() && !afreshAt.containsKey(shard)) {
                afreshAt.put(shard, loop.millis() + AFRESH_MILLIS);
                LOG.atWarn()
                    .addKeyValue("shard", shard)
                    .log("neither a member nor the archive has given some past sales");
              }
              done.accept(part.isEmpty() ? OVER : packs.hasPart() ? GOES_ON : PAUSED);
            },
            _ -> done.accept(PAUSED));
  }
}
