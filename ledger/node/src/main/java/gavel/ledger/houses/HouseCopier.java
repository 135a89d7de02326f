package gavel.ledger.houses;

import com.google.protobuf.ByteString;
import gavel.auction.house.HouseDesk;
import gavel.auction.settlement.SettlementCommands;
import gavel.auction.state.AccountsAddresses;
import gavel.auction.state.FormatFeatures;
import gavel.directory.HouseRecords;
import gavel.directory.Shards;
import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.owning.Revivals;
import gavel.ledger.services.Services;
import gavel.ledger.settlement.HandOver;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.wire.Reply.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Logs in one shard the changes that its houses have made in the directory, and then the steps of
 * any erasure. Each house has one short command in hand at a time, so a long list holds up neither
 * bids nor another house's bar.
 */
final class HouseCopier {
  private static final int CHANGES_A_COMMAND = 200;
  private static final int ROWS_AN_ERASE_STEP = 1000;
  private static final long REPORT_MILLIS = 1000;

  private final AuctionOwner owner;
  private final HouseDesk desk;
  private final Services services;
  private final Couriers couriers;

  /** By house, its revision then. It spares a scan at every tick. */
  private final Map<String, Long> foundNoWebhook = new HashMap<>();

  /** By house, the revision through which this owner has looked for erasures with no mark. */
  private final Map<String, Long> markedThrough = new HashMap<>();

  private int unlogged;
  private boolean reviving;
  private long nextReportAt = Long.MIN_VALUE;

  HouseCopier(AuctionOwner owner, HouseDesk desk, Services services, Couriers couriers) {
    this.couriers = couriers;
    this.owner = owner;
    this.desk = desk;
    this.services = services;
  }

  void tick() {
    couriers.tick();
    if (unlogged > 0) {
      return;
    }
    copy();
    markOldErasures();
    if (desk.isEmptying()) {
      log(HouseCommand.newBuilder().setRemoveRows(true));
    } else if (desk.isErasing() && !reviving) {
      desk.eraseStep(ROWS_AN_ERASE_STEP, this::revive).ifPresent(this::log);
    }
    if (services.loop().millis() >= nextReportAt) {
      nextReportAt = services.loop().millis() + REPORT_MILLIS;
      report();
    }
  }

  private void revive(String sale) {
    reviving = true;
    owner
        .revivals()
        .revive(
            sale,
            end -> {
              reviving = false;
              if (end == Revivals.End.REVIVED) {
                tick();
              }
            });
  }

  private void copy() {
    HouseRecords directory = services.houseRecords().get();
    for (var house : directory.revisions().entrySet()) {
      long copied = desk.of(house.getKey()).getRevision();
      if (FormatFeatures.of(owner.format()).keepsFormerAddresses()
          && copied <= house.getValue()
          && AccountsAddresses.lacksFormers(desk.of(house.getKey()))) {
        List<HouseChange> earlier =
            directory.accountsChanges(house.getKey()).stream()
                .filter(it -> it.getRevision() <= copied)
                .map(HandOver::asCopied)
                .toList();
        log(SettlementCommands.earlierMoves(house.getKey(), earlier));
      }
      if (copied <= house.getValue()
          && desk.hasDoubtfulLots(house.getKey())
          && AccountsAddresses.hadOneAddress(
              desk.of(house.getKey()), directory.accountsChanges(house.getKey()))) {
        log(HouseCommand.newBuilder().setHadOneAddress(house.getKey()));
      }
      if (copied < house.getValue() && (copied > 0 || concerns(house.getKey(), directory))) {
        var copy = HouseCommand.Copy.newBuilder();
        directory.since(house.getKey(), copied, CHANGES_A_COMMAND).stream()
            .takeWhile(it -> !it.hasRetention() || FormatFeatures.of(owner.format()).retiresSales())
            .forEach(change -> copy.addChanges(forShard(change, directory)));
        if (copy.getChangesCount() > 0) {
          log(HouseCommand.newBuilder().setCopy(copy));
        }
      }
    }
  }

  /** Before format 6 an erasure left no mark. It reads one page of one house's changes a tick. */
  private void markOldErasures() {
    if (!FormatFeatures.of(owner.format()).completesDeletions()) {
      return;
    }
    for (var house : desk.all().entrySet()) {
      long from = markedThrough.getOrDefault(house.getKey(), 0L);
      long copied = house.getValue().getRevision();
      if (from >= copied) {
        continue;
      }
      List<HouseChange> page =
          services.houseRecords().get().since(house.getKey(), from, CHANGES_A_COMMAND).stream()
              .filter(it -> it.getRevision() <= copied)
              .toList();
      if (!page.isEmpty()) {
        markedThrough.put(house.getKey(), page.getLast().getRevision());
        var marks = HouseCommand.Copy.newBuilder();
        page.stream()
            .filter(desk::lacksMarkOf)
            .forEach(
                it -> marks.addChangesBuilder().setHouse(it.getHouse()).setBidder(it.getBidder()));
        if (marks.getChangesCount() > 0) {
          log(HouseCommand.newBuilder().setMarkErasures(marks));
        }
        return;
      }
    }
  }

  /**
   * A recovery may have lost every sign that the house had a sale, which its webhooks must hear.
   */
  private boolean concerns(String house, HouseRecords directory) {
    return directory.hasSaleIn(house, owner.shard())
        || (owner.shard() == Shards.DIRECTORY + 1 && directory.hasOnlyRestoredWebhooks(house))
        || (desk.wasVouchedFor() && hadWebhookAtVouch(house, directory));
  }

  private boolean hadWebhookAtVouch(String house, HouseRecords directory) {
    Long revision = directory.revisions().get(house);
    if (Objects.equals(revision, foundNoWebhook.get(house))) {
      return false;
    }
    boolean had =
        directory.webhooks(house).stream().anyMatch(it -> desk.predatesVouch(it.getWebhook()));
    if (!had) {
      foundNoWebhook.put(house, revision);
    }
    return had;
  }

  private HouseChange.Builder forShard(HouseChange change, HouseRecords directory) {
    var copy =
        HandOver.asCopied(change).toBuilder().clearBy().clearKey().clearDigest().clearReason();
    if (change.getWebhook().hasEndpoint()) {
      // So that a PUT which changes nothing still ends the webhook's rest.
      copy.getWebhookBuilder().getEndpointBuilder().setRevision(change.getRevision());
    }
    if (directory.isRestored(change.getWebhook())
        && !directory.hasSaleIn(change.getHouse(), owner.shard())) {
      copy.getWebhookBuilder().setOwedLoss(true);
    }
    if (isEarlierErasure(change, directory)) {
      // Its date still keeps files from giving the name again.
      copy.getBidderBuilder().clearErases();
    }
    return copy;
  }

  /**
   * Any name that such a shard has was saved after the erasure. The order of the directory's facts
   * is not enough, since a recovery lists lost sales anew.
   */
  private boolean isEarlierErasure(HouseChange change, HouseRecords directory) {
    return change.getBidder().getErases()
        && directory.precedesSalesIn(change, owner.shard())
        && !desk.hasEventsBefore(change.getHouse(), change.getAt());
  }

  /** A house reads why its calls fail from the shards' state, through any gateway. */
  private void report() {
    couriers.report(report -> log(HouseCommand.newBuilder().setReport(report)));
    desk.all()
        .forEach(
            (house, state) -> {
              String failure = owner.settler().trouble(house);
              if (!failure.equals(state.getAccountsFailure())) {
                var report = HouseCommand.Report.newBuilder().setHouse(house).setFailure(failure);
                log(HouseCommand.newBuilder().setReport(report));
              }
            });
  }

  private void log(HouseCommand.Builder command) {
    log(HouseDesk.command(command));
  }

  private void log(ByteString command) {
    unlogged++;
    owner.enqueue(
        command,
        (status, _) -> {
          if (status == Status.OK && --unlogged == 0) {
            // At once, so that no call begins to a webhook whose deletion has been confirmed.
            couriers.tick();
            services.loop().execute(this::tick);
          }
        });
  }
}
