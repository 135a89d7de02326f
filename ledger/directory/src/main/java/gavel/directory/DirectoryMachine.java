package gavel.directory;

import com.google.protobuf.ByteString;
import gavel.ports.Release;
import gavel.ports.Results;
import gavel.ports.StateMachine;
import gavel.ports.Store;
import gavel.protocol.ProfilePlaces;
import gavel.protocol.directory.ArchivePolicy;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Drain;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.HouseCaller;
import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.HousePrefix;
import gavel.protocol.directory.HouseSalt;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.Relist;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.directory.ShardRecord.State;
import gavel.protocol.disk.Batch;
import gavel.protocol.house.HouseChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The state machine of shard 0. Its owner decides from reports that may be late, so each change is
 * checked again here, and one that no longer makes sense does nothing.
 */
public final class DirectoryMachine implements StateMachine {
  private final DirectoryRecords records;
  private final Renewal renewal;
  private final Residence residence;
  private final StagedCopy staged;

  public DirectoryMachine(Store store) {
    records = new DirectoryRecords(store);
    renewal = new Renewal(store, records);
    residence = new Residence(records);
    staged = new StagedCopy(store);
  }

  @Override
  public Results apply(long fencingToken, Batch batch) {
    long stamp = batch.getStamp();
    List<ByteString> commands = batch.getCommandsList();
    for (ByteString command : commands) {
      Change change = DirectoryRecords.parse(Change.parser(), command);
      switch (change.getBodyCase()) {
        case POLICY -> adopt(change.getPolicy());
        case REGISTER -> register(change.getRegister());
        case DRAIN -> drain(change.getDrain());
        case CREATE -> create(change.getCreate());
        case MOVE -> move(change.getMove());
        case MEMBERSHIP -> membership(change.getMembership());
        case ABANDON -> abandon(change.getAbandon());
        case PLACE -> place(change.getPlace());
        case PLACE_ALL -> placeAll(change.getPlaceAll().getSalesList());
        case RELIST -> change.getRelist().getSalesList().forEach(this::relist);
        case CLAIM -> claim(change.getClaim());
        case EPOCH -> records.enterEpoch(change.getEpoch());
        case RECALL -> renewal.recall(change.getRecall());
        case RENEW -> records.renew(change.getRenew());
        case STAGE -> staged.add(change.getStage());
        case UNSTAGE -> Optional.ofNullable(staged.take()).ifPresent(renewal::recall);
        case LIFT -> {
          staged.discard();
          renewal.enter(change.getLift());
        }
        case RECONCILED -> reconciled(change.getReconciled());
        case CLAIM_IDS -> claim(new IdClaim(records, change.getClaimIds()));
        case RELEASE_PREFIX -> release(change.getReleasePrefix());
        case REVOKE -> revoke(change.getRevoke(), stamp);
        case CHANGE_HOUSE -> changeHouse(change.getChangeHouse(), stamp);
        case AGREE -> agree(change.getAgree());
        case IDENTIFY -> identify(change.getIdentify());
        case ARCHIVE -> archive(change.getArchive());
        case HOUSE_CALLER -> noteCaller(change.getHouseCaller());
        case PREFER_ZONE -> preferZone(change.getPreferZone());
        case ADMIT -> admit(change.getAdmit());
        case SET_HOME -> setHome(change.getSetHome());
        case RESTORE_HOME -> records.write(Fact.newBuilder().setHome(change.getRestoreHome()));
        case BIND -> bind(change.getBind());
        case KEEP_SALT -> keepSalt(change.getKeepSalt());
        case BODY_NOT_SET -> {}
      }
    }
    // Replicas must store the same rows, so none can put this off.
    records.sweep(Integer.MAX_VALUE);
    var results = new Results(commands.size());
    commands.forEach(_ -> results.append(ByteString.EMPTY));
    return results;
  }

  @Override
  public ByteString query(ByteString query) {
    Facts page = renewal.since(DirectoryRecords.parse(Pull.parser(), query).getSince());
    return (staged.isWhole() ? page.toBuilder().setPartial(true).build() : page).toByteString();
  }

  public HouseRecords houses() {
    return records.houses();
  }

  public int shardCount() {
    return records.shards().size();
  }

  /** How many each shard should have. The cluster must have been founded. */
  public int replicas() {
    return Objects.requireNonNull(records.policy()).getReplicas();
  }

  /** The oldest format whose nodes can read these records, and may own them. */
  @Override
  public int format() {
    return records.agreedFormat();
  }

  @Override
  public int formatToRead(ByteString command) {
    return formatOf(command);
  }

  /** The oldest format whose nodes can read a command. */
  public static int formatOf(ByteString command) {
    Change change = DirectoryRecords.parse(Change.parser(), command);
    return switch (change.getBodyCase()) {
      case POLICY -> change.getPolicy().getFormat();
      case AGREE -> change.getAgree();
      case RECALL -> formatOf(change.getRecall());
      default -> Release.formatOf(command, Change.getDescriptor());
    };
  }

  /** Likewise for facts. */
  static int formatOf(Facts facts) {
    return facts.getFactsList().stream()
        .mapToInt(fact -> fact.getPolicy().getFormat())
        .reduce(Release.formatOf(facts.toByteString(), Facts.getDescriptor()), Math::max);
  }

  private void adopt(Policy policy) {
    if (records.policy() == null) {
      records.write(Fact.newBuilder().setPolicy(policy));
    }
  }

  private void agree(int format) {
    Policy policy = records.policy();
    if (policy != null && format > policy.getFormat()) {
      records.write(Fact.newBuilder().setPolicy(policy.toBuilder().setFormat(format)));
    }
  }

  private void reconciled(long epoch) {
    Policy policy = records.policy();
    if (policy != null && epoch > policy.getReconciledIn()) {
      records.write(Fact.newBuilder().setPolicy(policy.toBuilder().setReconciledIn(epoch)));
    }
  }

  private void preferZone(String zone) {
    Policy policy = records.policy();
    if (policy != null) {
      records.write(Fact.newBuilder().setPolicy(policy.toBuilder().setOwnerZone(zone)));
    }
  }

  private void archive(ArchivePolicy archive) {
    Policy policy = records.policy();
    if (policy != null && archive.getGeneration() > policy.getArchive().getGeneration()) {
      records.write(Fact.newBuilder().setPolicy(policy.toBuilder().setArchive(archive)));
    }
  }

  private void noteCaller(HouseCaller caller) {
    Policy policy = records.policy();
    if (policy != null && policy.getClusterId().equals(caller.getClusterId())) {
      records.write(Fact.newBuilder().setPolicy(policy.toBuilder().setHouseCaller(caller)));
    }
  }

  private void identify(String id) {
    Policy policy = records.policy();
    if (policy != null && policy.getClusterId().isEmpty()) {
      records.write(Fact.newBuilder().setPolicy(policy.toBuilder().setClusterId(id)));
    }
  }

  private void register(NodeRecord node) {
    NodeRecord old = records.node(node.getName());
    if (old == null
        || (keeps(old.getCell(), node.getCell()) && keeps(old.getRegion(), node.getRegion()))) {
      write(node.toBuilder().setDraining(old != null && old.getDraining()).build());
      records.shardsOn(node.getName()).forEach(shard -> write(shard.toBuilder()));
    }
  }

  /** A node's cell and its region are for good. */
  static boolean keeps(String had, String has) {
    return had.isEmpty() || had.equals(has);
  }

  private void drain(Drain drain) {
    NodeRecord node = records.node(drain.getNode());
    if (node != null) {
      write(node.toBuilder().setDraining(!drain.getUndo()).build());
    }
  }

  private void create(Change.Assign assign) {
    if (assign.getShard() == records.shards().size()) {
      write(
          ShardRecord.newBuilder()
              .setShard(assign.getShard())
              .addAllHome(assign.getHomeList())
              .addAllWanted(Shards.sorted(assign.getWantedList())));
    }
  }

  /** An unformed shard's founders never change: two sets of them could form it twice. */
  private void move(Change.Assign assign) {
    ShardRecord shard = records.shard(assign.getShard());
    if (shard == null
        || shard.getState() != State.FORMED
        || assign.getWantedCount() == 0
        || !residence.allows(shard, assign.getWantedList())) {
      return;
    }
    var moved = shard.toBuilder().clearWanted().addAllWanted(Shards.sorted(assign.getWantedList()));
    if (shard.getCell().isEmpty() || shard.getCell().equals(commonCell(assign.getWantedList()))) {
      write(moved);
    } else if (shard.getShard() == Shards.DIRECTORY && records.rules().spreadsDirectory()) {
      write(moved.clearCell());
    }
  }

  private void membership(Change.Membership members) {
    ShardRecord shard = records.shard(members.getShard());
    if (shard == null
        || shard.getState() == State.ABANDONED
        || members.getIndex() <= shard.getIndex()) {
      return;
    }
    write(
        shard.toBuilder()
            .setState(State.FORMED)
            .setIndex(members.getIndex())
            .clearVoters()
            .addAllVoters(Shards.sorted(members.getVotersList()))
            .clearLearners()
            .addAllLearners(Shards.sorted(members.getLearnersList())));
  }

  private void abandon(int id) {
    ShardRecord shard = records.shard(id);
    if (shard != null && id != Shards.DIRECTORY && shard.getState() == State.UNFORMED) {
      write(shard.toBuilder().setState(State.ABANDONED));
    }
  }

  private void admit(SalePlacement asked) {
    SalePlacement placed = renewal.sale(asked.getSale());
    int id = (placed == null ? asked : placed).getShard();
    List<String> home = residence.homeOf(asked.getHouse(), asked.getHomeList());
    if (residence.holds(id, home)) {
      place(asked);
      claim(asked);
      Optional.ofNullable(records.shard(id)).ifPresent(shard -> write(Residence.bind(shard, home)));
    }
  }

  private void keepSalt(HouseSalt salt) {
    if (records.salt(salt.getHouse()).isEmpty()) {
      records.write(Fact.newBuilder().setSalt(salt));
    }
  }

  private void bind(Change.Assign assign) {
    ShardRecord shard = records.shard(assign.getShard());
    if (shard != null && shard.getHomeCount() == 0) {
      write(Residence.bind(shard, assign.getHomeList()));
    }
  }

  private void setHome(HouseHome home) {
    HouseHome recorded = records.home(home.getHouse());
    boolean isNew = !home.getRegionsList().equals(recorded.getRegionsList());
    if (HomeKeys.first(recorded, home).isPresent()
        || (isNew ? !residence.holdsAllOf(home) : home.getKeyedCount() == 0)) {
      return;
    }
    if (isNew) {
      residence
          .shardsOf(home.getHouse())
          .forEach(shard -> write(Residence.bind(shard, home.getRegionsList())));
    }
    records.write(Fact.newBuilder().setHome(HomeKeys.after(recorded, home)));
  }

  private void place(SalePlacement sale) {
    placeAll(List.of(sale));
  }

  /** The sales must be distinct. Each shard's record is written once. */
  private void placeAll(List<SalePlacement> sales) {
    Map<Integer, ShardRecord.Builder> counted = new TreeMap<>();
    List<SalePlacement> placed = new ArrayList<>();
    for (SalePlacement sale : sales) {
      ShardRecord known = records.shard(sale.getShard());
      if (records.sale(sale.getSale()) == null
          && sale.getShard() != Shards.DIRECTORY
          && known != null
          && known.getState() == State.FORMED) {
        var shard = counted.computeIfAbsent(sale.getShard(), _ -> known.toBuilder());
        boolean sole = shard.getSales() == 0 || shard.getSoleHouse().equals(sale.getHouse());
        shard.setSales(shard.getSales() + 1);
        if (ProfilePlaces.isOne(sale.getSale()) && records.rules().tellsWhatIsNoSale()) {
          shard.setProfilePlaces(shard.getProfilePlaces() + 1);
        }
        shard.setSoleHouse(sole && sale.getClaimantsCount() == 0 ? sale.getHouse() : "");
        placed.add(sale);
      }
    }
    counted.values().forEach(this::write);
    placed.forEach(sale -> records.write(Fact.newBuilder().setSale(sale)));
  }

  /** It takes a new revision even if nothing else changes, so no earlier word can follow it. */
  private void relist(Relist.Sale word) {
    Fact fact = records.saleFact(word.getSale());
    if (fact != null && fact.getRevision() == renewal.stored(word.getRevision())) {
      var sale = fact.getSale().toBuilder().setPosition(SaleLists.position(fact));
      sale.setFinished(word.getFinished()).setPublic(word.getPublic());
      records.write(Fact.newBuilder().setSale(sale.setDiscarded(word.getDiscarded())));
    }
  }

  private void claim(SalePlacement claim) {
    SalePlacement sale = renewal.sale(claim.getSale());
    ShardRecord shard = sale == null ? null : records.shard(sale.getShard());
    if (sale != null && shard != null && !DirectoryRecords.isListed(sale, claim.getHouse())) {
      write(shard.toBuilder().clearSoleHouse());
      records.write(Fact.newBuilder().setSale(sale.toBuilder().addClaimants(claim.getHouse())));
    }
  }

  private void claim(IdClaim claim) {
    if (claim.conflict() == null && !claim.isRecorded()) {
      records.write(Fact.newBuilder().setIds(claim.merged()));
    }
  }

  private void release(HousePrefix prefix) {
    records.write(Fact.newBuilder().setIds(IdClaim.without(records, prefix)));
  }

  private void revoke(Revocation asked, long stamp) {
    Revocation dated = records.revocations().dated(asked, stamp);
    if (dated == null) {
      return;
    }
    if (dated.getEveryone() && records.rules().keepsSupersededKeys()) {
      dated = records.revocations().withSupersededKeys(dated);
    }
    records.write(Fact.newBuilder().setRevocation(dated));
  }

  private void changeHouse(HouseChange asked, long stamp) {
    Fact.Builder fact = new HouseEdit(records.houses(), asked).fact(stamp);
    if (fact != null) {
      records.write(fact);
    }
  }

  private void write(NodeRecord node) {
    if (!node.equals(records.node(node.getName()))) {
      records.write(Fact.newBuilder().setNode(node));
    }
  }

  /** The cell that all these nodes are in, or "". */
  private String commonCell(List<String> nodes) {
    List<String> cells = nodes.stream().map(records::cellOfNode).distinct().toList();
    return cells.size() == 1 ? cells.getFirst() : "";
  }

  /** A shard gets its cell as soon as it has all its replicas there. */
  private void write(ShardRecord.Builder shard) {
    Policy policy = records.policy();
    if (shard.getCell().isEmpty()
        && policy != null
        && shard.getVotersCount() >= policy.getReplicas()
        && !Shards.moving(shard.build())
        && !residence.isAway(shard.build())) {
      shard.setCell(commonCell(shard.getVotersList()));
    }
    if (!shard.build().equals(records.shard(shard.getShard()))) {
      records.write(Fact.newBuilder().setShard(shard));
    }
  }
}
