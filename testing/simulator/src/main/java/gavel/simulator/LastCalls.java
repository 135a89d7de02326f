package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Staff who pause, withdraw, re-offer, lower or save in a lot's last moments, and must be heard.
 */
final class LastCalls {
  private static final int RETRY_AFTER_MILLIS = 1000;
  private static final int LATER_BY_MILLIS = 1500;

  /** One command, which is retried promptly until it is answered. */
  private final class Call {
    final Lot lot;
    final Command command;
    final Consumer<Call> done;
    final long madeAt = world.time();
    final List<Gateway> gateways = new ArrayList<>();
    Result answer = Result.getDefaultInstance();

    /** Whether only working gateways had it, and none that was a guest without a lease. */
    boolean promised = true;

    Call(Lot lot, Command.Builder body, Consumer<Call> done) {
      this.lot = lot;
      this.done = done;
      command = clients.fromStaff(lot.sale(), body);
    }

    void send() {
      Gateway gateway =
          clients.attempt(
              command,
              first -> promised &= !first.isGuestIn.test(lot.sale()),
              outcome -> {
                if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)
                    && Clients.isAnswer(bytes)) {
                  answer = Messages.parse(Result.parser(), bytes);
                  promised &= gateways.stream().allMatch(this::worked);
                  done.accept(this);
                  unanswered--;
                } else {
                  // A gateway repeats what must wait for an import, and sooner than a client would.
                  int longest = outcome instanceof Outcome.Done ? 200 : RETRY_AFTER_MILLIS;
                  world.after(world.spread(1, longest), this::send);
                }
              });
      gateways.add(gateway);
    }

    private boolean worked(Gateway gateway) {
      return gateway.hasWorkedSince(madeAt)
          && !gateway.wasLongCutOff(lot.sale(), madeAt, world.time());
    }

    /** Call with the end of a lot that was sold or passed in spite of it. */
    void lostTo(long end) {
      Check.IN_TIME.require(
          !promised || !Evidence.isInTime(madeAt, end),
          () -> "%s ended at %d, but at %d a gateway read %s".formatted(lot, end, madeAt, command));
    }
  }

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;
  private final Slips slips;
  private int unanswered;

  LastCalls(World world, Clients clients, Evidence evidence, Staff staff, Slips slips) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
    this.slips = slips;
  }

  boolean isBusy() {
    return unanswered > 0;
  }

  /** Aims a command at one lot's end, if that is still ahead. */
  void planOne(BooleanSupplier stillWanted) {
    if (staff.lots().isEmpty()) {
      return;
    }
    Lot lot = world.pick(staff.lots());
    clients.query(
        Messages.query(Query.Kind.SALE, lot),
        sale -> read(lot, entry -> aim(lot, entry, sale.getSale().getRevision(), stillWanted)));
  }

  private void aim(Lot lot, LotEntry entry, long revision, BooleanSupplier stillWanted) {
    long wait = entry.getView().getEndsAt() - world.spread(120, 600) - world.time();
    if (wait > 0 && entry.getView().getStatus() == LotStatus.OPEN) {
      world.after(
          wait,
          () -> {
            if (stillWanted.getAsBoolean()) {
              act(lot, entry, revision);
            }
          });
    }
  }

  private void act(Lot lot, LotEntry entry, long revision) {
    var command = Command.newBuilder();
    switch (world.between(0, 4)) {
      case 0 -> {
        command.getPauseBuilder();
        start(lot, command, this::paused);
      }
      case 1 -> {
        command.getWithdrawBuilder().setLot(lot.id());
        closeEarly(lot, command);
      }
      case 2 -> {
        var reoffer = command.getReofferBuilder().setLot(lot.id()).setCarryBids(true);
        reoffer.setBidsAStep(2).setEndsAt(entry.getView().getEndsAt() + 2 * LATER_BY_MILLIS);
        closeEarly(lot, command);
      }
      case 3 -> {
        command.getLowerReserveBuilder().setLot(lot.id());
        start(lot, command, this::answered);
      }
      default -> {
        long end = entry.getView().getEndsAt() + LATER_BY_MILLIS;
        // A save that undid an import's title would look like half of that import.
        command.setBasedOn(revision).setPutLot(entry.getSpec().toBuilder().setEndsAt(end));
        start(lot, command, this::answered);
      }
    }
  }

  private void start(Lot lot, Command.Builder command, Consumer<Call> done) {
    unanswered++;
    new Call(lot, command, done).send();
  }

  private void closeEarly(Lot lot, Command.Builder command) {
    evidence.countVoids(lot, 1);
    start(
        lot,
        command,
        call -> {
          if (call.answer.hasRefusal()) {
            evidence.countVoids(lot, -1);
          } else if (command.hasReoffer()) {
            slips.reoffered(lot, command.getReoffer(), call.answer);
          }
          answered(call);
        });
  }

  /** A command may be refused on its merits, but not because the lot's time was up. */
  private void answered(Call call) {
    var refusal = call.answer.getRefusal();
    if (refusal.getCode().equals("closed") || refusal.getDetail().contains("has closed")) {
      read(call.lot, entry -> checkClose(call, entry.getView()));
    }
  }

  private void checkClose(Call call, LotView view) {
    if (view.getStatus() != LotStatus.VOID && view.getStatus() != LotStatus.WITHDRAWN) {
      call.lostTo(view.getEndsAt());
    }
  }

  /** Someone else may have paused the sale first, or a recovery, which is earlier still. */
  private void paused(Call call) {
    Staff.requireAccepted(call.answer);
    long pausedAt = call.answer.getSale().getPausedAt();
    read(
        call.lot,
        entry -> {
          if (entry.getView().getEndsAt() <= pausedAt) {
            checkClose(call, entry.getView());
          }
          var resume = Command.newBuilder();
          resume.getResumeBuilder();
          clients.staff(call.lot.sale(), resume, Staff::requireAccepted);
        });
  }

  private void read(Lot lot, Consumer<LotEntry> done) {
    clients.query(Messages.query(Query.Kind.LOT, lot), result -> done.accept(result.getLot()));
  }
}
