package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.LONDON;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.auction.LotSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkbookTest {
  private static byte[] workbook(Consumer<Workbook> content) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var book = new Workbook(bytes, "test", "1.0")) {
      content.accept(book);
    }
    return bytes.toByteArray();
  }

  /** A sheet with a title in row 1, its header in row 3 and one lot in row 4. */
  private static Worksheet catalogue(Workbook book, String name) {
    Worksheet sheet = book.newWorksheet(name);
    sheet.value(0, 0, "Spring Sale");
    List<String> headings = List.of("Lot", "Title", "Opening", "Reserve", "Ends At");
    for (int i = 0; i < headings.size(); i++) {
      sheet.value(2, i + 1, headings.get(i));
    }
    sheet.value(3, 1, 7);
    sheet.style(3, 1).format("000").set();
    sheet.value(3, 2, name);
    sheet.value(3, 3, 1.1 * 3);
    sheet.style(3, 3).format("[Red]\"£\"#,##0.00").set();
    sheet.value(3, 5, LocalDateTime.of(2030, 7, 1, 19, 10));
    sheet.style(3, 5).format("dd/mm/yyyy hh:mm").set();
    return sheet;
  }

  static byte[] sample() throws IOException {
    return workbook(
        book -> {
          book.newWorksheet("Cover").value(0, 0, "Title");
          catalogue(book, "Vase");
        });
  }

  @Test
  void readsCellsAsTheSheetShowsThem() throws Exception {
    assertThat(Catalogue.read(sample(), LONDON, hints()).items())
        .containsExactly(
            LotSpec.newBuilder()
                .setLot("007")
                .setTitle("Vase")
                .setOpening(330)
                .setEndsAt(Instant.parse("2030-07-01T18:10:00Z").toEpochMilli())
                .build());
  }

  /** The sample's sheet with more lots, numbered 5 and 6 like their rows, and then altered. */
  private static byte[] threeLots(Consumer<Worksheet> alter) throws IOException {
    return workbook(
        book -> {
          book.newWorksheet("Cover");
          Worksheet sheet = catalogue(book, "Vase");
          for (int row = 4; row <= 5; row++) {
            sheet.value(row, 1, row + 1);
            sheet.value(row, 2, "Rug");
            sheet.value(row, 3, 50);
          }
          alter.accept(sheet);
        });
  }

  private static List<LotSpec> lots(byte[] file, String... hints) throws BadFile {
    return Catalogue.read(file, LIVE, hints(hints)).items();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"$\"#,##0",
        "\\$0.00",
        "[$$-409]#,##0.00",
        "#,##0.00\\ [$€-407]",
        "_-* #,##0\\ \"€\"_-;\\-* #,##0\\ \"€\"_-",
        "[$CHF] 0",
        "0 \"USD\"",
        "0 \"RMB\"",
        "#,##0\",000\"",
        "0.0 \"lakhs\"",
        "0 [$kr-414]"
      })
  void anAmountFormattedInAnotherCurrencyIsRefused(String format) throws IOException {
    byte[] file = threeLots(sheet -> sheet.style(4, 3).format(format).set());
    assertThat(faults(() -> lots(file)))
        .singleElement()
        .asString()
        .startsWith("D5")
        .contains("is not in the sale's currency, GBP");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[$£-809]#,##0", "[$-809]0.00", "[$GBP] 0", "#,##0_€", "0 \"each\""})
  void otherFormatsLeaveAnAmountAsItIs(String format) throws Exception {
    byte[] file = threeLots(sheet -> sheet.style(4, 3).format(format).set());
    assertThat(lots(file).get(1).getOpening()).isEqualTo(5_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"V\"0000", "[$-409]\\A000", "000\\-000"})
  void anIdThatItsFormatAddsToIsRefused(String format) throws IOException {
    byte[] file = threeLots(sheet -> sheet.style(4, 1).format(format).set());
    assertThat(faults(() -> lots(file))).singleElement().asString().contains("shows with more");
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000;@", "[$-409]00000", "\"Lot \"00000"})
  void anIdKeepsTheZerosThatItsFormatShows(String format) throws Exception {
    byte[] file = threeLots(sheet -> sheet.style(4, 1).format(format).set());
    assertThat(lots(file).get(1).getLot()).isEqualTo("00005");
  }

  @Test
  void aColumnThatTheSpreadsheetHalfConvertedIsRefused() throws IOException {
    byte[] dates =
        workbook(
            book -> {
              Worksheet sheet = catalogue(book, "Vase");
              sheet.value(4, 1, 8);
              sheet.value(4, 2, "Rug");
              sheet.value(4, 3, 50);
              sheet.value(4, 5, "13/01/2030 19:00");
            });
    assertThat(faults(() -> Catalogue.read(dates, Samples.LONDON, Samples.hints("dates=dmy"))))
        .singleElement()
        .asString()
        .contains("F4", "swapped");
    byte[] amounts = threeLots(sheet -> sheet.value(4, 4, "1.200,50"));
    assertThat(faults(() -> lots(amounts))).singleElement().asString().contains("among numbers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.000.000", "1.200,50 £", "£1,000,000", "250.50"})
  void anyAmountLeftAsTextCastsDoubtOnSmallNumbers(String text) throws IOException {
    byte[] file = threeLots(sheet -> sheet.value(4, 4, text));
    assertThat(faults(() -> lots(file))).singleElement().asString().contains("among numbers");
  }

  private static byte[] estimated(int opening, String range) {
    return new SheetXml()
        .header("Lot", "Title", "Opening", "Estimate")
        .row(
            SheetXml.text("1")
                + SheetXml.text("Clock")
                + "<c><v>"
                + opening
                + "</v></c>"
                + SheetXml.text(range))
        .bytes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"30.000,00 - 40.000,00", "30.000 - 40.000"})
  void aNumberThatIsAThousandthOfItsEstimateMayHaveLostItsThousands(String range) throws BadFile {
    assertThat(faults(() -> lots(estimated(25, range), "decimal=comma")))
        .singleElement()
        .asString()
        .contains("C2", "thousand");
    assertThat(lots(estimated(50, range), "decimal=comma")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mm/dd/yy\\ hh:mm",
        "[$-409]m/d/yy\\ h:mm\\ AM/PM;@",
        "hh:mm\\ mm/dd/yyyy",
        "ddd\\ mm/dd/yyyy\\ hh:mm",
        "mm\"/\"dd\"/\"yyyy\\ hh:mm"
      })
  void aDateThatTheSheetShowsInTheOtherOrderThanWasSaidIsRefused(String format) throws Exception {
    byte[] file = endingIn(format);
    assertThat(faults(() -> Catalogue.read(file, LONDON, hints("dates=dmy"))))
        .singleElement()
        .asString()
        .contains("F4", "swapped");
    assertThat(Catalogue.read(file, LONDON, hints("dates=mdy")).items()).hasSize(1);
    assertThat(Catalogue.read(sample(), LONDON, hints("dates=dmy")).items()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hh:mm dd/mm/yyyy",
        "ddd dd.mm.yy hh:mm",
        "dddd, mmmm dd, yyyy hh:mm",
        "mmm d yy h:mm",
        "yyyy-mm-dd hh:mm"
      })
  void aDateThatIsShownDayFirstOrUnmistakablyIsRead(String format) throws Exception {
    assertThat(Catalogue.read(endingIn(format), LONDON, hints("dates=dmy")).items()).hasSize(1);
  }

  @Test
  void daysThatBecameMonthsAreRefused() throws Exception {
    // 7 and 8 January, saved as 1 July and 1 August.
    var sheet = new SheetXml().format(22, "").header("Lot", "Title", "Opening", "Ends At");
    for (String day : List.of("47665", "47696")) {
      sheet.row(
          SheetXml.text(day)
              + SheetXml.text("Vase")
              + "<c><v>5</v></c><c s='1'><v>%s.75</v></c>".formatted(day));
    }
    assertThat(faults(() -> Catalogue.read(sheet.bytes(), LONDON, hints())))
        .hasSize(2)
        .allMatch(fault -> fault.contains("day and month swapped"));
  }

  /** Pins a limit: the bytes are also those of a sound workbook. */
  @Test
  @Tag("known-limit")
  void aWorkbookWhoseEveryDateWasSwappedIsStillImported() throws Exception {
    // What Excel in America saves of a British 07/01/2030: 1 July, in its built-in format.
    byte[] file =
        new SheetXml()
            .format(22, "")
            .header("Lot", "Title", "Opening", "Ends At")
            .row(
                SheetXml.text("1")
                    + SheetXml.text("Vase")
                    + "<c><v>5</v></c><c s='1'><v>47665.75</v></c>")
            .bytes();
    long end = Catalogue.read(file, LONDON, hints("dates=dmy")).items().getFirst().getEndsAt();
    assertThatThrownBy(
            () -> assertThat(Instant.ofEpochMilli(end)).isEqualTo("2030-01-07T18:00:00Z"))
        .isInstanceOf(AssertionError.class);
  }

  private static byte[] endingIn(String format) throws IOException {
    return workbook(book -> catalogue(book, "Vase").style(3, 5).format(format).set());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Z\"", " \"UTC\"", "\"-04:00\"", "\\-04:00", " \"Eastern\""})
  void aZoneInADatesFormatMustBeTheOneInForce(String zone) throws IOException {
    byte[] file = endingIn("yyyy\\-mm\\-dd\"T\"hh:mm:ss" + zone);
    assertThat(faults(() -> Catalogue.read(file, LONDON, hints())))
        .singleElement()
        .asString()
        .contains("would be read in Europe/London");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yyyy-mm-dd hh:mm \"BST\"",
        "yyyy-mm-dd\"T\"hh:mm:ss.000\"+01:00\"",
        "[$-409]dddd, d-mmm-yy h:mm AM/PM;@",
        "dd.mm.yyyy hh:mm \"Uhr\"",
        "d \"de\" mmmm \"de\" yyyy hh\"h\"mm",
        "yyyy\"年\"m\"月\"d\"日\" h\"時\"mm\"分\""
      })
  void otherTextInADatesFormatChangesNothing(String format) throws Exception {
    assertThat(Catalogue.read(endingIn(format), LONDON, hints()).items().getFirst().getEndsAt())
        .isEqualTo(Instant.parse("2030-07-01T18:10:00Z").toEpochMilli());
  }

  @Test
  void aPercentageIsNoAmount() throws IOException {
    byte[] file = threeLots(sheet -> sheet.style(4, 3).format("0%").set());
    assertThat(faults(() -> lots(file))).singleElement().asString().contains("a percentage");
  }

  @Test
  void aLotKeepsTheDecimalsThatItsFormatShows() throws Exception {
    byte[] file =
        threeLots(
            sheet -> {
              sheet.value(4, 1, 1.1);
              sheet.range(4, 1, 5, 1).style().format("0.00").set();
            });
    assertThat(lots(file)).map(LotSpec::getLot).containsExactly("007", "1.10", "6");
  }

  @Test
  void aMergedCellReachesEveryRowThatItSpans() throws Exception {
    byte[] file =
        threeLots(
            sheet -> {
              sheet.range(0, 0, 0, 5).merge();
              sheet.value(3, 4, 900);
              sheet.range(3, 4, 4, 4).merge();
            });
    assertThat(lots(file)).map(LotSpec::getReserve).containsExactly(90_000L, 90_000L, 0L);
  }

  @Test
  void aCellMergedAcrossTwoFieldsIsRefused() throws IOException {
    byte[] file = threeLots(sheet -> sheet.range(4, 3, 4, 4).merge());
    assertThat(faults(() -> lots(file)))
        .containsExactly("E5: this cell is merged with another column; unmerge it");
  }

  @Test
  void escapedCharactersAreDecoded() throws Exception {
    byte[] file = threeLots(sheet -> sheet.value(4, 2, "Oak_x000D_\ncoffer _x005F_x0041_"));
    assertThat(lots(file).get(1).getTitle()).isEqualTo("Oak coffer _x0041_");
  }

  @Test
  void hiddenRowsNeedAChoice() throws Exception {
    byte[] file = threeLots(sheet -> sheet.hideRow(4));
    assertThat(faults(() -> lots(file)))
        .singleElement()
        .asString()
        .startsWith("5: the row is hidden");
    assertThat(lots(file, "hidden=skip")).map(LotSpec::getLot).containsExactly("007", "6");
    assertThat(lots(file, "hidden=import")).hasSize(3);
  }

  @Test
  void twoLikelySheetsNeedAChoice() throws Exception {
    byte[] file =
        workbook(
            book -> {
              catalogue(book, "Draft");
              catalogue(book, "Final");
            });
    assertThat(faults(() -> Catalogue.read(file, LIVE, hints())))
        .containsExactly("0: the sheets [Draft, Final] could each be meant; choose a sheet");
    assertThat(Catalogue.read(file, LIVE, hints("sheet=final")).items().getFirst().getTitle())
        .isEqualTo("Final");
  }

  @Test
  void refusesALotThatBecameADateAndAFormulaWithoutAResult() throws IOException {
    byte[] file =
        workbook(
            book -> {
              Worksheet sheet = catalogue(book, "Vase");
              sheet.formula(3, 4, "D4*2");
              sheet.value(4, 1, LocalDateTime.of(2030, 2, 1, 0, 0));
              sheet.style(4, 1).format("d-mmm").set();
              sheet.value(4, 2, "Rug");
              sheet.value(4, 3, 5);
            });
    assertThat(faults(() -> Catalogue.read(file, LIVE, hints())))
        .satisfiesExactly(
            fault -> assertThat(fault).startsWith("E4: \"=D4*2\" is a formula without a result"),
            fault -> assertThat(fault).startsWith("B5: \"2030-02-01\" was changed"));
  }

  @Test
  void refusesAWorkbookThatUnpacksWithoutLimit() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.setLevel(1);
      zip.putNextEntry(new ZipEntry("xl/sharedStrings.xml"));
      byte[] megabyte = new byte[1 << 20];
      for (int i = 0; i <= 256; i++) {
        zip.write(megabyte);
      }
    }
    assertThat(faults(() -> Catalogue.read(bytes.toByteArray(), LIVE, hints())))
        .singleElement()
        .asString()
        .contains("unpacks to over 256 MB");
  }
}
