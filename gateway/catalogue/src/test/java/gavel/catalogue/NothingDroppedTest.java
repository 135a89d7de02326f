package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.LONDON;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static gavel.catalogue.Samples.lots;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.dhatim.fastexcel.Workbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every remark, sheet, mark and column of a file is understood, named or asked about. */
class NothingDroppedTest {
  private static final String HEADER = "Lot,Title,Opening\n";

  /** Each sheet is written as CSV without quotes, and is named by its number. */
  private static byte[] workbook(String... sheets) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var book = new Workbook(bytes, "test", "1.0")) {
      for (int i = 0; i < sheets.length; i++) {
        var sheet = book.newWorksheet("Day " + (i + 1));
        List<String> rows = sheets[i].lines().toList();
        for (int row = 0; row < rows.size(); row++) {
          String[] cells = rows.get(row).split(",", 0);
          for (int column = 0; column < cells.length; column++) {
            sheet.value(row, column, cells[column]);
          }
        }
      }
    }
    return bytes.toByteArray();
  }

  private static List<String> questions(ThrowingCallable reading) {
    return catchThrowableOfType(BadFile.class, reading).questions().stream()
        .map(Question::name)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "incl. premium and VAT",
        "with fees",
        "total",
        "gross",
        "net",
        "all in",
        "VAT",
        "hammer + premium",
        "hammer plus premium and VAT",
        "bid + BP"
      })
  void anAmountThatMayHoldChargesIsRefused(String remark) {
    byte[] file = "Lot,Bidder,Max Bid (%s)\n1,ada,1300".formatted(remark).getBytes(UTF_8);
    assertThat(faults(() -> BidList.read(file, LIVE, hints())))
        .singleElement()
        .asString()
        .startsWith("C1")
        .contains("without premium or tax");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"excl. VAT", "£ plus buyer's premium", "+ VAT", "hammer price", "per lot"})
  void oneThatHoldsNoneIsRead(String remark) throws BadFile {
    assertThat(lots("Lot,Title,Opening (%s)\n1,a,5".formatted(remark), LIVE)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Title,Opening,\n1,Vase,£1,200.00\n2,Rug,50,",
        "Opening,Title,\n1,£1,200,Vase\n2,50,Rug,"
      })
  void anAmountDoesNotSpillIntoAColumnWithoutAHeading(String rest) {
    byte[] file = ("Lot," + rest + "\n").getBytes(UTF_8);
    assertThat(faults(() -> Catalogue.read(file, LIVE, hints("skip_unknown=true"))))
        .singleElement()
        .asString()
        .contains("the one amount £1,200");
  }

  @Test
  void aLimitForEachLotIsRefused() {
    byte[] file = "Bidder,Limit (per lot)\nada,5".getBytes(UTF_8);
    assertThat(faults(() -> BidderList.read(file, LIVE, hints()))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Lot,Title,Start\n1,Vase,100", "Los,Titel,Preis\n1,Vase,100", "1,Vase,100"})
  void anotherSheetThatMayListLotsNeedsAChoice(String other) throws IOException {
    byte[] file = workbook(other, HEADER + "2,Rug,50");
    assertThat(faults(() -> Catalogue.read(file, LIVE, hints())))
        .containsExactly("0: the sheets [Day 1, Day 2] could each be meant; choose a sheet");
  }

  @Test
  void anyOtherIsNamed() throws Exception {
    byte[] file = workbook("Ring the porters", HEADER + "2,Rug,50", "");
    assertThat(Catalogue.read(file, LIVE, hints()).reading().getIgnoredSheetsList())
        .containsExactly("Day 1");
  }

  @Test
  void aWorkbookNeedsNoStyles() throws Exception {
    var bytes = new ByteArrayOutputStream();
    try (var in = ZipFile.builder().setByteArray(workbook(HEADER + "2,Rug,50")).get();
        var out = new ZipOutputStream(bytes)) {
      for (var entry : Collections.list(in.getEntries())) {
        if (!entry.getName().contains("styles")) {
          out.putNextEntry(new ZipEntry(entry.getName()));
          in.getInputStream(entry).transferTo(out);
        }
      }
    }
    assertThat(Catalogue.read(bytes.toByteArray(), LIVE, hints()).items()).hasSize(1);
  }

  @Test
  void aPlaceholderIsNoGroup() throws BadFile {
    String file = "Lot,Title,Opening,Closing Group\n1,a,5,%s\n2,b,5,%s";
    String first = "first_close=2030-07-01 19:00";
    assertThat(lots(file.formatted("-", "N/A"), LONDON, first))
        .allMatch(lot -> lot.getClosingGroup().isEmpty());
    assertThat(faults(() -> lots(file.formatted("Y", "N"), LONDON, first))).hasSize(2);
    assertThat(faults(() -> lots(file.formatted("0", "1"), LONDON, first))).hasSize(1);
    assertThat(lots(file.formatted("M", "N"), LONDON, first).getLast().getClosingGroup())
        .isEqualTo("N");
  }

  @Test
  void aGroupHasOneSpellingAndSharesATime() throws BadFile {
    String file = "Lot,Title,Opening,Closing Group,Ends\n1,a,5,Pair,\n2,b,5,%s,2030-07-01 19:00";
    assertThat(faults(() -> lots(file.formatted("pair"), LONDON))).hasSize(1);
    List<LotSpec> pair = lots(file.formatted("Pair"), LONDON);
    assertThat(pair.getFirst().getEndsAt()).isEqualTo(pair.getLast().getEndsAt());
  }

  @Test
  void anIdMayHaveThePointsOfTheFilesThousands() throws BadFile {
    String file = "Lot;Title;Opening\n1.001;a;%s";
    assertThat(faults(() -> lots(file.formatted("1.200,50"), LIVE))).hasSize(1);
    assertThat(lots(file.formatted("1200.50"), LIVE).getFirst().getLot()).isEqualTo("1.001");
  }

  @Test
  void whatADryRunPrintsCanBeReadBack() throws BadFile {
    String file = "Lot,Title,Opening,Ends\n1,a,100.00 GBP,1 July 2030 19:00:00 BST";
    assertThat(lots(file, LONDON))
        .isEqualTo(lots("Lot,Title,Opening,Ends\n1,a,100,2030-07-01T18:00Z", LONDON));
    assertThat(faults(() -> lots(file.replace("BST", "CEST"), LONDON))).hasSize(1);
  }

  @Test
  void anApostropheKeepsAnIdAsItIs() throws BadFile {
    byte[] file = "Bidder\n'099\n'100\n't Hooft\n'712 345 678\nann".getBytes(UTF_8);
    assertThat(BidderList.read(file, LIVE, hints()).items())
        .map(BidderSpec::getBidder)
        .containsExactly("099", "100", "'t Hooft", "712 345 678", "ann");
    assertThat(lots("Lot,Title,Opening,Vendor\n'10.0,a,5,'V1\n'5/1/27,b,5,'142", LIVE))
        .map(lot -> lot.getLot() + " " + lot.getConsignor())
        .containsExactly("10.0 V1", "5/1/27 142");
  }

  @ParameterizedTest
  @ValueSource(strings = {"05/01/27", "05.01.27", "2027-01-05", "712 345 678", "\"101,102\""})
  void anIdThatMayHaveBeenRespeltIsRefused(String id) {
    assertThat(faults(() -> lots(HEADER + id + ",a,5", LIVE)))
        .singleElement()
        .asString()
        .startsWith("A2");
  }

  @Test
  void aRowOfSumsIsRefusedInAnyLanguage() {
    assertThat(faults(() -> lots(HEADER + "1,Urn,100\nSumme,1,100", LIVE))).hasSize(1);
  }

  @Test
  void aCurrencyOrZoneAboveTheHeaderCounts() throws BadFile {
    assertThat(faults(() -> lots("Currency:,EUR\n" + HEADER + "1,a,5", LIVE)))
        .containsExactly("1: \"EUR\" is not the sale's currency, GBP");
    assertThat(lots("Currency: GBP\n" + HEADER + "1,a,5", LIVE)).hasSize(1);
    String timed = "Time Zone:,UTC\nLot,Title,Opening,Ends\n1,a,5,2030-07-01 19:00";
    assertThat(faults(() -> lots(timed, LONDON))).hasSize(1);
  }

  @Test
  void aZoneIsNamedForItsSeason() throws BadFile {
    var sale = Samples.sale("USD", SaleTerms.Kind.TIMED, "America/New_York");
    String file = "Lot,Title,Opening,Ends (EST)\n1,a,5,2030-%s-01 19:00";
    assertThat(faults(() -> lots(file.formatted("07"), sale))).hasSize(1);
    assertThat(lots(file.formatted("12"), sale)).hasSize(1);
  }

  @Test
  void oneCellDoesNotMakeDecimalsOfThousands() {
    var sale = Samples.sale("KWD", SaleTerms.Kind.LIVE, "");
    assertThat(faults(() -> lots(HEADER + "1,a,1.200\n2,b,2.50", sale))).hasSize(1);
  }

  @Test
  void aLastColumnWithoutAHeadingIsAskedAbout() throws BadFile {
    String file = "Lot,Title,Opening,\n1,Vase,100,checked\n2,Rug,50,\n";
    assertThat(questions(() -> lots(file, LIVE))).containsExactly("column D");
    assertThat(lots(file, LIVE, "skip=column D")).hasSize(2);
  }

  @Test
  void aMappingForAnotherKindOfFileDoesNothing() throws BadFile {
    String file = "Lot,Title,Opening,Notes\n1,a,5,x";
    assertThat(lots(file, LIVE, "map=On Stop:Barred", "skip_unknown=true")).hasSize(1);
    assertThat(faults(() -> lots(file, LIVE, "map=Notes:Barred"))).hasSize(1);
  }

  @Test
  void headingsThatAreAllStrangeAreAskedAbout() {
    assertThat(questions(() -> lots("Los;Titel;Startpreis;Limit\n1;Vase;5;6", LIVE)))
        .containsExactly("Los", "Titel", "Startpreis", "Limit");
    assertThat(questions(() -> lots("Lot No,Description,Start\n1,Vase,5", LIVE)))
        .containsExactly("Start", "Description");
    byte[] bidders = "Cust Ref,Name,Email,Paddle\nc1,Ann,a@example.com,5".getBytes(UTF_8);
    assertThat(questions(() -> BidderList.read(bidders, LIVE, hints())))
        .containsExactly("Cust Ref");
    byte[] bids = "Item,Client,Up To\n1,ada,200".getBytes(UTF_8);
    assertThat(questions(() -> BidList.read(bids, LIVE, hints()))).hasSize(3);
  }

  @Test
  void quantitiesAreFoundUnderARestyledHeading() throws BadFile {
    assertThat(lots("Lot,Title,Opening,Quantity,Settlement_Status\n1,a,5,12,", LIVE))
        .map(LotSpec::getQuantity)
        .containsExactly(12);
    assertThat(lots("Lot,Title,Opening,Quantity *\n1,a,5,12", LIVE, "map=Quantity:Quantity"))
        .map(LotSpec::getQuantity)
        .containsExactly(12);
  }
}
