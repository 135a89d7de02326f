package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.LONDON;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cells as other programs write them. */
class WrittenWorkbookTest {
  private static final String LOT = "<c><v>1</v></c>";

  private static SheetXml sheet(String heading, String lot, String last) {
    return new SheetXml()
        .header("Lot", "Title", "Opening", heading)
        .row(lot + SheetXml.text("Vase") + "<c><v>50</v></c>" + last);
  }

  private static List<LotSpec> lots(SheetXml sheet) throws BadFile {
    return Catalogue.read(sheet.bytes(), LIVE, hints()).items();
  }

  @ParameterizedTest
  @ValueSource(strings = {"<v></v>", "<v/>", "<v>0</v>"})
  void aFormulaThatWasNeverCalculatedIsRefused(String saved) {
    SheetXml sheet = sheet("Reserve", LOT, "<c><f>C2*8</f>" + saved + "</c>");
    if (saved.contains("0")) {
      sheet.calculation("<calcPr fullCalcOnLoad='1'/>");
    }
    assertThat(faults(() -> lots(sheet)))
        .containsExactly("D2: \"=C2*8\" is a formula without a result");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<c t='str'><f>X</f><v></v></c>", "<c><f>X</f><v>0</v></c>"})
  void nothingIsAResult(String cell) throws BadFile {
    assertThat(lots(sheet("Reserve", LOT, cell))).map(LotSpec::getReserve).containsExactly(0L);
  }

  @Test
  void aNumberTooLongToKeepIsNoId() throws BadFile {
    assertThat(faults(() -> lots(sheet("Notes", "<c><v>1234567890123456789</v></c>", ""))))
        .singleElement()
        .asString()
        .contains("was changed by the spreadsheet");
    assertThat(lots(sheet("Notes", SheetXml.text("1234567890123456789"), ""))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.00\\ \"zł\"", "0\"kr\"", "0\"p\"", "\"£\"0\"k\"", "0\"%\""})
  void aFormatInAnotherUnitIsRefused(String format) {
    SheetXml sheet = sheet("Reserve", LOT, "<c s='1'><v>80</v></c>").format(164, format);
    assertThat(faults(() -> lots(sheet))).singleElement().asString().startsWith("D2");
  }

  @Test
  void aFormatThatOnlyShowsThousandsChangesNothing() throws BadFile {
    SheetXml sheet = sheet("Reserve", LOT, "<c s='1'><v>8000</v></c>").format(164, "\"£\"0,\"k\"");
    assertThat(lots(sheet).getFirst().getReserve()).isEqualTo(800_000);
  }

  @Test
  void datesAreKnownInEveryForm() {
    byte[] day =
        sheet("Ends", LOT, "<c s='1'><v>47665</v></c>").format(164, "d\"th\" mmmm").bytes();
    assertThat(faults(() -> Catalogue.read(day, LONDON, hints())).getFirst())
        .contains("is not a date with a time of day");
    assertThat(
            faults(() -> lots(sheet("Notes", "<c s='1'><v>46025</v></c>", "").format(56, "")))
                .getFirst())
        .contains("was changed by the spreadsheet");
    assertThat(faults(() -> lots(sheet("Ends", LOT, "<c t='d'><v>2030-07-01</v></c>"))).getFirst())
        .contains("cell D2 has a date in the form of Strict Open XML");
  }

  @Test
  void aHeadingMergedOverTwoColumnsOfDataIsRefused() {
    SheetXml sheet = sheet("Estimate", LOT, "<c><v>200</v></c><c><v>300</v></c>").merge("D1:E1");
    assertThat(faults(() -> lots(sheet)).getFirst()).startsWith("D1: \"Estimate\" is merged");
  }
}
