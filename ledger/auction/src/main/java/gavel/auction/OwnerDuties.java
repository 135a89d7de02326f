package gavel.auction;

import gavel.auction.catalogue.Installer;
import gavel.auction.house.HouseDesk;
import gavel.auction.settlement.BooksPositions;
import gavel.auction.settlement.Comparison;
import gavel.auction.settlement.Disputes;
import gavel.auction.settlement.LostVoids;
import gavel.auction.settlement.NamedReoffers;
import gavel.auction.settlement.PendingSettlements;
import gavel.auction.settlement.Reconciliation;
import gavel.auction.settlement.Resending;
import gavel.auction.settlement.Settlements;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Epoch;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import org.jspecify.annotations.Nullable;

/** Applies the owner's own commands: closes, gaps, deliveries, recoveries and upgrades. */
final class OwnerDuties {
  private final WorkingSet workingSet;
  private final Shard shard;
  private final Timers timers;
  private final PendingSettlements pendingSettlements;
  private final Settlements settlements;
  private final Reconciliation reconciliation;
  private final Installer installer;
  private final Commands commands;
  private final HouseDesk houses;
  private final Disputes disputes;
  private final BooksPositions positions;

  OwnerDuties(
      WorkingSet workingSet,
      Timers timers,
      PendingSettlements pendingSettlements,
      Settlements settlements,
      Reconciliation reconciliation,
      Installer installer,
      Commands commands,
      HouseDesk houses) {
    this.commands = commands;
    this.workingSet = workingSet;
    this.timers = timers;
    this.pendingSettlements = pendingSettlements;
    this.settlements = settlements;
    this.reconciliation = reconciliation;
    this.installer = installer;
    this.houses = houses;
    shard = workingSet.shard;
    disputes = new Disputes(workingSet);
    positions = new BooksPositions(workingSet);
  }

  Result apply(OwnerCommand command) {
    switch (command.getBodyCase()) {
      case TAKE_OVER -> {
        if (!command.getTakeOver()) {
          shard.recordGap();
        }
      }
      case CLOSE_DUE ->
          timers.closeDue(
              command.getCloseDue(), settlements::closeOnTime, installer, commands::advance);
      case SETTLED -> {
        pendingSettlements.confirmed(command.getSettled().getSequencesList());
        positions.note(command.getHouseReceiver(), command.getSettled());
      }
      case REFUSED -> pendingSettlements.refused(command.getRefused());
      case RESENDING -> {
        positions.resending(command.getHouseReceiver(), command.getResending());
        if (command.getResending() && !command.hasHouseReceiver()) {
          workingSet.houses.forgetHandOvers();
          new Resending(workingSet, pendingSettlements).queueHandOvers(command.getHandOversList());
        }
      }
      case FENCE_DOUBTED -> disputes.fenceDoubted(command.getFenceDoubted());
      case FENCE_SHOWN -> disputes.fenceShown(command.getFenceShown());
      case RESTORED -> {
        long epoch = command.getRestored();
        if (epoch > shard.state.getEpoch() && epoch <= Epoch.MAX) {
          shard.recordRestore(epoch);
          if (!shard.features().watchesBooksAcrossRestores()) {
            positions.forget();
          }
          workingSet.houses.forgetHandOvers();
        }
      }
      case BOOKED -> {
        boolean mayBePacked =
            command.getBooked().getAdjusts().isEmpty() || shard.features().boundsRevivals();
        if ((command.getBookedAsPacked() && mayBePacked)
            || workingSet.deletions.isDeleted(command.getBooked().getSale())) {
          workingSet.houses.recovered(command.getBooked());
          return Result.getDefaultInstance();
        }
        workingSet.requireNotRetired(command.getBooked().getSale());
        commands.finishStrike(command.getBooked().getSale());
        workingSet.houses.recovered(command.getBooked());
        if (shard.features().holdsDisputedCharges()) {
          return new Comparison(workingSet, reconciliation).booked(command.getBooked(), installer);
        }
        return command.hasLostReoffer()
            ? new NamedReoffers(workingSet, pendingSettlements, reconciliation)
                .booked(command.getBooked(), command.getLostReoffer(), installer)
            : reconciliation.booked(command.getBooked(), installer);
      }
      case CARRY_ON -> carryOn(workingSet.findSaleToChange(command.getCarryOn()));
      case RETIRE -> workingSet.retirements.retire(command.getRetire());
      case REVIVE -> workingSet.retirements.revive(command.getRevive());
      case GIVE_UP -> workingSet.deletions.giveUp(command.getGiveUp());
      case GAP -> shard.recordGap(command.getGap());
      case HOUSE -> houses.apply(command.getHouse());
      case EARLIER_MOVES -> {
        boolean moved = command.getEarlierMoves().getAddresses().getFormerAccountsCount() > 0;
        workingSet.houses.note(
            command.getEarlierMoves(),
            pendingSettlements.pending(0, moved ? Integer.MAX_VALUE : 0));
      }
      case LEASES -> shard.setLeases(command.getLeases());
      case RECONCILED -> reconciliation.reconciled(command.getReconciled());
      case RESEND -> {
        if (workingSet.deletions.isDeleted(command.getResend().getSale())) {
          return Result.getDefaultInstance();
        }
        workingSet.requireNotRetired(command.getResend().getSale());
        return new Resending(workingSet, pendingSettlements).step(command.getResend());
      }
      case BOOKS_READ -> shard.booksRead(command.getBooksRead());
      case BOOKS_GIVEN -> shard.booksGiven(command.getBooksGiven());
      case HOLD_HOUSES -> shard.holdHouses(command.getHoldHouses());
      case RELEASE_HOUSES -> shard.releaseHouses(command.getReleaseHouses());
      case OVERRULE_FULLY -> shard.overruleFully(command.getFollowLostLots());
      case UPGRADE -> {
        boolean guessed = shard.features().guessesReoffers();
        shard.upgrade(command.getUpgrade());
        if (guessed && !shard.features().guessesReoffers()) {
          new LostVoids(workingSet, pendingSettlements).notePending();
        }
      }
      case BODY_NOT_SET -> {}
    }
    shard.raiseLevel(command.getLevel());
    if (command.getListReserves()) {
      shard.listReserves();
    }
    return Result.getDefaultInstance();
  }

  private void carryOn(@Nullable Sale sale) {
    if (sale == null) {
      return;
    }
    if (sale.isStriking()) {
      commands.advance(sale);
    } else if (sale.isInstalling()) {
      installer.advance(sale);
    }
    timers.reindex(sale);
  }
}
