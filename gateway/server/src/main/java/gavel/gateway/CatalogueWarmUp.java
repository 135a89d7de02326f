package gavel.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.auction.catalogue.ImportSteps;
import gavel.catalogue.BadFile;
import gavel.catalogue.Catalogue;
import gavel.catalogue.Hints;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import java.util.List;

/** Reads a made-up catalogue and sends it nowhere, so that a real one finds its code loaded. */
final class CatalogueWarmUp {
  private static final int LOTS = 1000;

  private CatalogueWarmUp() {}

  /** Returns how many steps the catalogue would take. */
  static int run() {
    var file = new StringBuilder("Lot,Title,Description,LowEst,HighEst,StartPrice\r\n");
    for (int lot = 1; lot <= LOTS; lot++) {
      file.append(lot).append(",A Sèvres vase,\"Blue, with gilt\",£900,\"£1,200\",500\r\n");
    }
    var sale = SaleView.newBuilder().setTerms(SaleTerms.newBuilder().setCurrency("GBP")).build();
    Hints hints =
        Hints.parse(name -> name.equals("first_close") ? List.of("2099-01-01T12:00Z") : List.of());
    try {
      var listing = Catalogue.read(file.toString().getBytes(ISO_8859_1), sale, hints);
      return ImportSteps.of(listing.command()).size();
    } catch (BadFile e) {
      throw new IllegalStateException("the made-up catalogue was refused: " + e.faults(), e);
    }
  }
}
