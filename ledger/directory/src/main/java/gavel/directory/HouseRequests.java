package gavel.directory;

import gavel.protocol.LostAddress;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.HousePrefix;
import gavel.protocol.directory.ListRevocations;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Revocation;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.ReadHouse;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Records and reads houses' ids, revocations and changes, for the directory's owner. */
final class HouseRequests {
  private final DirectoryLog log;
  private final ListTurns lists;
  private final DirectoryRecords records;
  private final NodeReports nodeReports;
  private final Planner planner;
  private final RevocationSpread spread;
  private final ArchivedRevisions archived;

  HouseRequests(
      DirectoryLog log,
      ListTurns lists,
      DirectoryRecords records,
      NodeReports nodeReports,
      Planner planner,
      RevocationSpread spread,
      ArchivedRevisions archived) {
    this.archived = archived;
    this.spread = spread;
    this.log = log;
    this.lists = lists;
    this.records = records;
    this.nodeReports = nodeReports;
    this.planner = planner;
  }

  void claim(HouseIds ids, Consumer<Answer> reply) {
    HouseIds guarded = ids.toBuilder().setGuarded(true).build();
    Supplier<Answer> verdict = () -> new IdClaim(records, guarded).answer();
    if (verdict.get().hasIdsConflict()) {
      reply.accept(verdict.get());
      return;
    }
    // A gateway may have to start in mid-upgrade, when the log cannot hold the mark.
    HouseIds logged = records.rules().guardsClaims() ? guarded : ids;
    log.change(Change.newBuilder().setClaimIds(logged).build(), reply, verdict);
  }

  void release(HousePrefix prefix, Consumer<Answer> reply) {
    if (IdClaim.without(records, prefix).equals(records.ids(prefix.getHouse()))) {
      reply.accept(
          ControlAnswers.refused(
              "the house %s has no prefix '%s'".formatted(prefix.getHouse(), prefix.getPrefix())));
    } else {
      log.change(
          Change.newBuilder().setReleasePrefix(prefix).build(), reply, () -> ControlAnswers.OK);
    }
  }

  void setHome(HouseHome given, Consumer<Answer> reply) {
    HouseHome home =
        records.rules().keepsHomesKeys() ? given : given.toBuilder().clearKeyed().build();
    Supplier<Answer> verdict = () -> verdictOn(home);
    var residence = new Residence(records);
    HouseHome recorded = records.home(home.getHouse());
    boolean isNew =
        HomeKeys.first(recorded, home).isEmpty()
            && !home.getRegionsList().equals(recorded.getRegionsList());
    if (isNew
        && residence.shardsOf(home.getHouse()).stream()
            .anyMatch(shard -> residence.isOnItsWay(shard, home.getRegionsList()))) {
      reply.accept(ControlAnswers.unavailable("a shard is still moving into those regions"));
    } else if (!isNew || residence.hasPlaceIn(home.getRegionsList())) {
      log.change(Change.newBuilder().setSetHome(home).build(), reply, verdict);
    } else {
      reply.accept(planner.noPlaceIn(home.getRegionsList()));
    }
  }

  private Answer verdictOn(HouseHome asked) {
    HouseHome recorded = records.home(asked.getHouse());
    Optional<List<String>> first =
        HomeKeys.first(recorded, asked).map(HouseHome.Keyed::getRegionsList);
    return asked.getRegionsList().equals(first.orElse(recorded.getRegionsList()))
        ? Answer.newBuilder().setHome(asked).build()
        : ControlAnswers.refused(first.isPresent() ? "key_reused" : Residence.ELSEWHERE);
  }

  void readHome(String house, Consumer<Answer> reply) {
    log.confirm(
        DirectoryLog.answer(reply, () -> Answer.newBuilder().setHome(records.home(house)).build()));
  }

  void revoke(Ask ask, Consumer<Answer> reply) {
    Revocation given = ask.getRevoke();
    boolean keepsBidders =
        given.getEveryone() && !ask.getForgetBidders() && records.rules().keepsRevokedBidders();
    Revocation asked = keepsBidders ? given.toBuilder().setKeepsBiddersAfter(0).build() : given;
    RevocationRecords revocations = records.revocations();
    admit(
        ask,
        () -> revocations.underKeyOf(asked) != null,
        () -> !records.rules().capsRevocations() || revocations.hasRoomFor(asked),
        reply,
        () -> record(asked, reply));
  }

  private void record(Revocation asked, Consumer<Answer> reply) {
    log.change(
        Change.newBuilder().setRevoke(asked).build(),
        answer -> spread.await(answer, archived, reply),
        () -> {
          Fact first = records.revocations().underKeyOf(asked);
          return first == null
              ? ControlAnswers.unavailable("the revocation is not in this copy yet")
              : Answer.newBuilder()
                  .setRevocation(first.getRevocation().toBuilder().clearSuperseded())
                  .build();
        });
  }

  /** A gateway's own pull takes no turn, since its tokens wait for it. */
  void listRevocations(ListRevocations asked, Consumer<Answer> reply) {
    Supplier<Answer> page = () -> ControlAnswers.of(records.revocationsSince(asked.getSince()));
    if (asked.getForHouse().isEmpty()) {
      log.confirm(DirectoryLog.answer(reply, page));
    } else {
      lists.read(asked.getForHouse(), reply, page);
    }
  }

  void edit(Ask ask, Consumer<Answer> reply) {
    HouseChange asked = ask.getChangeHouse();
    admit(
        ask,
        () -> records.houses().underKeyOf(asked) != null,
        () -> hasRoomFor(asked),
        reply,
        () -> record(asked, reply));
  }

  /** A retry always passes, and only a current copy can say that a key has no answer. */
  private void admit(
      Ask ask,
      BooleanSupplier isRetry,
      BooleanSupplier hasRoom,
      Consumer<Answer> reply,
      Runnable record) {
    BooleanSupplier passes =
        () -> (!ask.getOnlyRetry() && hasRoom.getAsBoolean()) || isRetry.getAsBoolean();
    if (passes.getAsBoolean()) {
      record.run();
      return;
    }
    log.confirm(
        stillOwner -> {
          if (!stillOwner) {
            reply.accept(ControlAnswers.NOT_OWNER);
          } else if (passes.getAsBoolean()) {
            record.run();
          } else {
            reply.accept(ControlAnswers.refused(ask.getOnlyRetry() ? "new_key" : "too_large"));
          }
        });
  }

  /** There is always room for a recovery's word, a webhook's deletion and a bar's end. */
  private boolean hasRoomFor(HouseChange asked) {
    return !nodeReports.lacksRoomFor(asked.getHouse())
        || LostAddress.is(asked.getAccounts())
        || asked.getWebhook().getDeleted()
        || liftsABar(asked);
  }

  private boolean liftsABar(HouseChange asked) {
    HouseChange last = records.houses().last(asked);
    return last != null && isBar(last) && !isBar(asked) && !asked.getBidder().getErases();
  }

  private static boolean isBar(HouseChange change) {
    return change.getBidder().getStatus() == HouseBidder.Status.BARRED;
  }

  private void record(HouseChange asked, Consumer<Answer> reply) {
    log.change(
        Change.newBuilder().setChangeHouse(asked).build(),
        answer -> spread.await(answer, archived, reply),
        new HouseEdit(records.houses(), asked)::answer);
  }

  void read(ReadHouse read, Consumer<Answer> reply) {
    Supplier<Answer> page =
        () -> {
          var house = records.houses().read(read).toBuilder();
          Policy policy = records.policy();
          house.setSalt(records.salt(read.getHouse()));
          house.setRehearsal(Recoveries.mayBeRehearsal(policy));
          house.setHasArchive(policy != null && !policy.getArchive().getId().isEmpty());
          return Answer.newBuilder().setHouse(house).build();
        };
    if (read.hasBidders() || read.hasHistory() || read.hasWebhooks()) {
      lists.read(read.getHouse(), reply, page);
    } else {
      log.confirm(DirectoryLog.answer(reply, page));
    }
  }
}
