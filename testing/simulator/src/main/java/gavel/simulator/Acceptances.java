package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotFilter;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PutConditions;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.house.Profile;
import java.util.List;
import java.util.function.Consumer;

/**
 * A sale whose conditions and catalogue keep changing, and a bidder who accepts them, bids, filters
 * the lots, and stops or resumes notices. They take one step at a time, so every answer is known
 * beforehand.
 */
final class Acceptances {
  private static final Actor BIDDER = Messages.actor("reader", Actor.Role.BIDDER);
  private static final Lot LOT = new Lot("conditions", "1");
  private static final int FIRST_PADDLE = 5000;

  /** The bids name no edition, and a gateway's date may be this early over the longest link. */
  private static final long DATING_MILLIS = 500;

  private final World world;
  private final Clients clients;
  private final LotSpec.Builder lot =
      LotSpec.newBuilder().setLot(LOT.id()).setTitle("Jug").setOpening(Staff.INCREMENT);
  private boolean busy = true;
  private boolean hasBid;
  private int version;
  private int accepted;
  private long maximum;

  Acceptances(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    lot.addAttributes("Maker: Leach").addMetadata("Stock: S-1").setNotice("Chipped");
    var terms = PlainSale.terms(LOT.sale(), true).setVenue("King Street").setStartsAt(1);
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutSale(terms.setFirstOnlinePaddle(FIRST_PADDLE)),
        _ -> clients.staff(LOT.sale(), Command.newBuilder().setPutLot(lot), _ -> revise()));
  }

  void takeAStep() {
    if (busy) {
      return;
    }
    busy = true;
    switch (world.between(0, 7)) {
      case 0 -> revise();
      case 1, 2 -> accept(Math.max(1, version - world.between(0, 1)));
      case 3 -> chooseNotices(world.chance(0.5));
      case 4 -> amend();
      case 5 -> readBids();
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
                        && answer.getRegistration().getPaddle() == FIRST_PADDLE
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
            hasBid |= code.isEmpty();
            finish(code.equals(accepted == version ? "" : "conditions_not_accepted"), answer);
          }
        });
  }

  /** As an edit or an upload does. Only a fresh index can find the lot by its new estimate. */
  private void amend() {
    long estimate = lot.getLowEstimate() + 2 * Staff.INCREMENT;
    lot.setLowEstimate(estimate).setNotice("Now " + estimate);
    if (lot.getImagesCount() < 3) {
      lot.addImages("1_" + estimate + ".jpg");
    }
    var filter = LotFilter.newBuilder().addAttributes("Maker: Leach").setMinEstimate(estimate);
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutLot(lot),
        _ ->
            clients.query(
                Messages.query(Query.Kind.FILTERED_LOTS, LOT).setFilter(filter),
                read ->
                    world.after(DATING_MILLIS, () -> finish(showsTheLot(read.getLots()), read))));
  }

  private boolean showsTheLot(LotPage page) {
    return page.getLotsCount() == 1
        && page.getLots(0).getSpec().getNotice().equals(lot.getNotice())
        && page.getLots(0).getSpec().getImagesList().equals(lot.getImagesList());
  }

  /** A lone bidder's raises show nowhere. */
  private void readBids() {
    clients.query(
        Messages.query(Query.Kind.PUBLIC_BIDS, LOT),
        read -> {
          List<Long> prices =
              read.getHistory().getEventsList().stream().map(Event::getPrice).toList();
          finish(prices.equals(hasBid ? List.of(lot.getOpening()) : List.of()), read);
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
