package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static gavel.catalogue.Samples.lots;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SizeTest {
  private static String file(int lots, String tail) {
    return IntStream.rangeClosed(1, lots)
        .mapToObj(lot -> lot + ",a,5" + tail + "\n")
        .collect(joining("", "Lot,Title,Opening" + tail + "\n", ""));
  }

  private static SheetXml sheet(int lots, String description) {
    var sheet = new SheetXml().header("Lot", "Title", "Opening", "Description");
    for (int lot = 1; lot <= lots; lot++) {
      sheet.row("<c><v>" + lot + "</v></c>" + SheetXml.text("a") + "<c><v>5</v></c>" + description);
    }
    return sheet;
  }

  private static List<String> refusal(SheetXml sheet) {
    return faults(() -> Catalogue.read(sheet.bytes(), LIVE, hints()));
  }

  @Test
  void neitherTheHeaderNorEmptyCellsCount() throws BadFile {
    assertThat(lots(file(200_000, ""), LIVE).size()).isEqualTo(200_000);
    assertThat(lots(file(600, ",".repeat(16_381)), LIVE).size()).isEqualTo(600);
    assertThat(faults(() -> lots(file(200_001, ""), LIVE)))
        .containsExactly("200002: a file may have 200,000 rows under its header; split it");
  }

  @Test
  void aTextCountsEachTimeThatItIsShown() throws BadFile {
    String text = "x".repeat(15_000);
    String shared = "<c t='s'><v>0</v></c>";
    assertThat(refusal(sheet(5_000, shared).share(text)).getFirst()).contains("64,000,000");
    SheetXml merged =
        sheet(0, "").row("<c r='D2' t='s'><v>0</v></c>").share(text).merge("D2:D9000");
    IntStream.range(0, 5_000).forEach(lot -> merged.row("<c><v>" + lot + "</v></c>"));
    assertThat(refusal(merged).getFirst()).contains("64,000,000");
    assertThat(Catalogue.read(sheet(100, shared).share(text).bytes(), LIVE, hints()).heapBytes())
        .isGreaterThan(2 * 100 * 15_000);
  }

  @Test
  void aRowIsRefusedBeforeItIsBuilt() {
    assertThat(refusal(sheet(1, "<c r='ZZZZZZ2'><v>1</v></c>")))
        .containsExactly("0: a file may have 16,384 columns");
    assertThat(refusal(sheet(1, "").share("x".repeat(20_000_000))))
        .containsExactly("0: a row may have 1,000,000 characters");
    assertThat(faults(() -> lots(file(1, "") + "a,".repeat(2_000_000), LIVE)).getFirst())
        .startsWith("3: a row may have 1,000,000 characters; a cell that starts");
  }

  @Test
  void theCaseOfALongWordIsNeverChanged() {
    String sigmas = "Σ".repeat(400_000);
    assertThat(faults(() -> lots("Lot,Title,Opening," + sigmas + "\n" + sigmas + ",a,5", LIVE)))
        .singleElement()
        .asString()
        .endsWith("is over 128 characters");
  }
}
