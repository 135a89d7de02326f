package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PutConditions;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.house.Profile;
import java.util.function.Consumer;

/**
 * A sale whose conditions keep changing, and a bidder who accepts them, bids, and stops or resumes
 * notices. They take one step at a time, so every answer is known beforehand.
 */
final class Acceptances {
  private static final Actor BIDDER = Messages.actor("reader", Actor.Role.BIDDER);
  private static final Lot LOT = new Lot("conditions", "1");

  private final World world;
  private final Clients clients;
  private boolean busy = true;
  private int version;
  private int accepted;
  private long maximum;

  Acceptances(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    var lot = LotSpec.newBuilder().setLot(LOT.id()).setTitle("Jug").setOpening(Staff.INCREMENT);
    lot.addAttributes("Maker: Leach").addMetadata("Stock: S-1").setNotice("Chipped");
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutSale(PlainSale.terms(LOT.sale(), true)),
        _ -> clients.staff(LOT.sale(), Command.newBuilder().setPutLot(lot), _ -> revise()));
  }

  void takeAStep() {
    if (busy) {
      return;
    }
    busy = true;
    switch (world.between(0, 5)) {
      case 0 -> revise();
      case 1, 2 -> accept(Math.max(1, version - world.between(0, 1)));
      case 3 -> chooseNotices(world.chance(0.5));
      default -> bid();
    }
  }

  private void revise() {
    var put = PutConditions.newBuilder().setText("Version " + ++version);
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutConditions(put),
        _ ->
            clients.query(
                Messages.query(Query.Kind.CONDITIONS, LOT).setConditionsVersion(version),
                read -> finish(read.getConditions().getText().equals(put.getText()), read)));
  }

  private void accept(int named) {
    accepted = named == version ? named : accepted;
    send(
        Command.newBuilder().setRegister(Register.newBuilder().setAcceptsConditions(named)),
        answer ->
            finish(
                named == version
                    ? answer.getRegistration().getAcceptedConditions() == version
                    : answer.getRefusal().getCode().equals("conditions_changed"),
                answer));
  }

  private void bid() {
    maximum += Staff.INCREMENT;
    var bid = Bid.newBuilder().setLot(LOT.id()).setAmount(maximum).setKind(BidKind.MAX);
    send(
        Command.newBuilder().setBid(bid),
        answer -> {
          String code = answer.getRefusal().getCode();
          if (code.equals("paused")) {
            // A vouch pauses every sale.
            var resume = Command.newBuilder().setResume(Resume.getDefaultInstance());
            clients.staff(LOT.sale(), resume, _ -> bid());
          } else {
            finish(code.equals(accepted == version ? "" : "conditions_not_accepted"), answer);
          }
        });
  }

  /** Only the last key of a profile is kept, so a late copy is refused by its revision. */
  private void chooseNotices(boolean wanted) {
    Query.Builder read = Messages.query(Query.Kind.PROFILE, LOT).setActor(BIDDER);
    Runnable check =
        () -> clients.query(read, now -> finish(now.getProfile().getEmailNotices() == wanted, now));
    clients.query(
        read,
        before ->
            send(
                Command.newBuilder()
                    .setBasedOn(before.getProfile().getRevision())
                    .setSaveProfile(Profile.newBuilder().setEmailNotices(wanted)),
                _ -> check.run()));
  }

  private void send(Command.Builder command, Consumer<Result> done) {
    clients.insist(
        command.setActor(BIDDER).setSale(LOT.sale()).setKey(clients.newKey()).build(), done);
  }

  private void finish(boolean right, Result answer) {
    Check.RECEIPT_KEPT.require(
        right, () -> "with version %d, and %d accepted: %s".formatted(version, accepted, answer));
    busy = false;
  }
}
