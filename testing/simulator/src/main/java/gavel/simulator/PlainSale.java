package gavel.simulator;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.SaleTerms;
import java.util.List;

/** A sale with no soft close, reserve or limit, in which only a fault can move an end. */
final class PlainSale {
  private PlainSale() {}

  static SaleTerms.Builder terms(String sale, boolean live) {
    var terms =
        SaleTerms.newBuilder()
            .setTitle(sale)
            .setCurrency("GBP")
            .setSoftCloseMs(0)
            .setKind(live ? SaleTerms.Kind.LIVE : SaleTerms.Kind.TIMED)
            .setRegistration(SaleTerms.Admission.OPEN);
    terms.addIncrementsBuilder().setStep(Staff.INCREMENT);
    return terms;
  }

  /** Makes a lot for each end, numbered from 1. The sale is live if the ends are 0. */
  static void open(Clients clients, String sale, List<Long> ends) {
    var put = PutLots.newBuilder();
    for (long end : ends) {
      String id = String.valueOf(put.getLotsCount() + 1);
      put.addLotsBuilder().setLot(id).setTitle(id).setOpening(Staff.INCREMENT).setEndsAt(end);
    }
    clients.staff(
        sale,
        Command.newBuilder().setPutSale(terms(sale, ends.getFirst() == 0)),
        _ -> clients.list(sale, Command.newBuilder().setPutLots(put), Staff::requireAccepted));
  }
}
