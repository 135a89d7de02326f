package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.LONDON;
import static gavel.catalogue.Samples.hints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.SaleView;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Mistakes that make a sound file, which is imported. The preview lets a person see them. */
class PreviewTest {
  private static List<String> lots(String file, SaleView sale) throws BadFile {
    return lines(Catalogue.read(file.getBytes(UTF_8), sale, hints("dates=dmy")));
  }

  private static List<String> lines(Listing<?> listing) {
    return listing.preview(List.of()).stream()
        .map(line -> line.row() + " " + line.about() + ": " + line.text())
        .toList();
  }

  @Test
  void showsATitleALostThousandAndAFooter() throws BadFile {
    String file = "Spring\nLot,Title,Opening\n1,Urn,50\n2,Vase,1\n3,Jug,49\nSumme,drei Lose,1099\n";
    assertThat(lots(file, LIVE))
        .containsExactly(
            "1 above the header, left out: \"Spring\"",
            "3 first: lot 1, \"Urn\", opening 50.00 GBP",
            "4 lowest opening: lot 2, \"Vase\", opening 1.00 GBP",
            "6 last, highest opening: lot Summe, \"drei Lose\", opening 1099.00 GBP");
  }

  /** Pins a limit: 1200 was cut to 12, and a whole file need not end its last line. */
  @Test
  @Tag("known-limit")
  void showsTheLastCellOfAFileThatWasCutInsideIt() throws BadFile {
    assertThat(lots("Lot,Title,Opening\n1,Urn,5\n2,Jug,50\n3,Vase,12", LIVE))
        .contains("4 last: lot 3, \"Vase\", opening 12.00 GBP");
  }

  @Test
  void namesTheMonthsOfTheFirstAndLastEnds() throws BadFile {
    String file = "Lot,Title,Opening,Ends\n2,a,5,01/07/2030 19:00\n1,b,5,07/01/2030 19:00\n";
    assertThat(lots(file, LONDON))
        .satisfiesExactly(
            line ->
                assertThat(line).contains("3 last", "earliest end", "7 January 2030 19:00:00 GMT"),
            line -> assertThat(line).contains("2 first", "latest end", "1 July 2030 19:00:00 BST"));
  }

  /** A published sale's ends never move earlier, so a mistyped year must be seen in time. */
  @Test
  void showsAFirstCloseThatSomeLotWillUse() throws BadFile {
    Hints hints = hints("first_close=2300-07-01T18:00Z");
    byte[] untimed = "Lot,Title,Opening\n2,a,5\n1,b,5\n".getBytes(UTF_8);
    assertThat(lines(Catalogue.read(untimed, LONDON, hints)))
        .contains("3 first close: 1 July 2300 19:00:00 BST");
    byte[] timed = "Lot,Title,Opening,Ends\n1,a,5,2030-07-01 19:00\n".getBytes(UTF_8);
    assertThat(lines(Catalogue.read(timed, LONDON, hints)))
        .noneMatch(line -> line.contains("first close"));
  }

  @Test
  void showsWhoBecomesASeller() throws BadFile {
    String rows =
        IntStream.rangeClosed(1, 35)
            .mapToObj(lot -> lot + ",a,5," + (lot > 30 ? "House" : "V" + lot))
            .collect(joining("\n"));
    assertThat(lots("Lot,Title,Opening,Consignor\n" + rows, LIVE))
        .contains(
            "32 seller: \"House\" sells lots 31, 32, 33 and 2 more",
            "21 other sellers: 11 not shown");
    byte[] bidders = "Bidder,Limit,Consignor\nann,0,House\n".getBytes(UTF_8);
    assertThat(lines(BidderList.read(bidders, LIVE, hints())))
        .containsExactly(
            "2 first, last, lowest limit, highest limit: bidder ann, approved if new, limit 0.00 GBP",
            "2 seller: \"House\" is bidder ann");
  }

  @Test
  void namesImagesThatNoPageCanShow() throws BadFile {
    String file = "Lot,Title,Opening,ImageFile.1\n1,a,5,https://example.com/1.png\n";
    assertThat(lots(file, LIVE)).hasSize(1);
    assertThat(lots(file + "2,b,5,1a.png\n3,c,5,http://example.com/3.png\n", LIVE))
        .contains(
            "3 image that bidders will not see: \"1a.png\" and 1 more; upload the photograph, or give an https:// address");
  }
}
