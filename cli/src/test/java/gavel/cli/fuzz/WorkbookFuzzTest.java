package gavel.cli.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.rzymek.opczip.OpcOutputStream;
import gavel.catalogue.BadFile;
import gavel.catalogue.Catalogue;
import gavel.catalogue.Hints;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;

class WorkbookFuzzTest {
  private static final SaleView SALE =
      SaleView.newBuilder()
          .setTerms(SaleTerms.newBuilder().setCurrency("GBP").setKind(SaleTerms.Kind.LIVE))
          .setMinorDigits(2)
          .build();

  private final Damage damage = new Damage();

  @Test
  void aDamagedWorkbookNeverGivesOtherLots() throws IOException {
    byte[] good = sample();
    assertThat(sample()).isEqualTo(good);
    List<LotSpec> lots = read(good).orElseThrow();
    for (int round = 0; round < Damage.rounds(1_500); round++) {
      read(damage.bytes(good)).ifPresent(same -> assertThat(same).isEqualTo(lots));
    }
  }

  @Test
  void everyOtherMethodOfCompressionIsRefused() throws IOException {
    byte[] file = sample();
    int firstEntrysMethod = new String(file, ISO_8859_1).indexOf("PK\1\2") + 10;
    for (int method = ZipEntry.DEFLATED + 1; method < 100; method++) {
      file[firstEntrysMethod] = (byte) method;
      assertThat(read(file)).as("method %d", method).isEmpty();
    }
  }

  @Test
  void oddXmlInASoundArchiveIsReadOrRefused() throws IOException {
    byte[] good = sample();
    int rounds = Damage.rounds(500);
    int refused = 0;
    for (int round = 0; round < rounds; round++) {
      String part = List.of("sheet1", "sharedStrings", "styles", "workbook").get(round % 4);
      refused += read(repacked(good, part + ".xml")).isEmpty() ? 1 : 0;
    }
    assertThat(refused).isBetween(1, rounds - 1);
  }

  private byte[] repacked(byte[] workbook, String damaged) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var in = new ZipArchiveInputStream(new ByteArrayInputStream(workbook));
        var out = new ZipOutputStream(bytes)) {
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        String xml = new String(in.readAllBytes(), ISO_8859_1);
        out.putNextEntry(new ZipEntry(entry.getName()));
        out.write(
            (entry.getName().endsWith(damaged) ? damage.text(xml) : xml).getBytes(ISO_8859_1));
      }
    }
    return bytes.toByteArray();
  }

  private static Optional<List<LotSpec>> read(byte[] file) {
    try {
      return Optional.of(Catalogue.read(file, SALE, Hints.parse(_ -> List.of())).items());
    } catch (BadFile refused) {
      return Optional.empty();
    }
  }

  private static byte[] sample() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var book = new Workbook(bytes, "test", "1.0")) {
      Worksheet sheet = book.newWorksheet("Lots");
      sheet.value(0, 0, "Lot");
      sheet.value(0, 1, "Title");
      sheet.value(0, 2, "Opening");
      for (int lot = 1; lot <= 40; lot++) {
        sheet.value(lot, 0, lot);
        sheet.value(lot, 1, "Vase " + lot * 7919);
        sheet.value(lot, 2, lot * 7919 % 10_000);
      }
    }
    return undated(bytes.toByteArray());
  }

  /** The time of writing would move the bytes after it, and with them a seed's damage. */
  private static byte[] undated(byte[] workbook) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var in = new ZipArchiveInputStream(new ByteArrayInputStream(workbook));
        var out = new OpcOutputStream(bytes)) {
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        String xml = new String(in.readAllBytes(), ISO_8859_1);
        out.putNextEntry(new ZipEntry(entry.getName()));
        out.write(
            xml.replaceAll("(?<=W3CDTF\">)[^<]+", "2030-01-01T00:00:00Z").getBytes(ISO_8859_1));
        out.closeEntry();
      }
    }
    return bytes.toByteArray();
  }
}
