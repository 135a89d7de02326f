package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.LONDON;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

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
