package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static gavel.catalogue.Samples.lots;
import static gavel.protocol.auction.RegistrationStatus.APPROVED;
import static gavel.protocol.auction.RegistrationStatus.DECLINED;
import static gavel.protocol.auction.RegistrationStatus.PENDING;
import static gavel.protocol.auction.RegistrationStatus.UNREGISTERED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.RegistrationStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every cell of a file is read, or is left out on somebody's word. */
class ColumnsTest {
  private static final String CLEAN = "Lot,Title,Opening,Reserve\n1,Clock,100.00,900\n";
  private static final String MINIMUM = CLEAN.replace("Reserve", "Minimum");

  private static List<RegistrationStatus> statuses(String file, String... hints) throws BadFile {
    return BidderList.read(file.getBytes(UTF_8), LIVE, hints(hints)).items().stream()
        .map(BidderSpec::getStatus)
        .toList();
  }

  @Test
  void aReserveUnderAnUnknownHeadingIsRefusedUntilMappedOrSkipped() throws BadFile {
    assertThat(faults(() -> lots(MINIMUM, LIVE)))
        .containsExactly(
            "D1: \"Minimum\" is not a known heading, and the column holds data such as \"900\";"
                + " map \"Minimum\" to a field, or skip it");
    assertThat(lots(MINIMUM, LIVE, "map= MINIMUM :reserve_price")).isEqualTo(lots(CLEAN, LIVE));
    for (String skip : List.of("skip=minimum", "skip=column D", "skip_unknown=true")) {
      assertThat(lots(MINIMUM, LIVE, skip).getFirst().getReserve()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "On Stop",
        "Gesperrt",
        "Blocked",
        "is_blocked",
        "Not Approved",
        "Do Not Bid",
        "BidderStatus",
        "SPENDLIMIT",
        "Approved Y/N",
        "Declined Marketing",
        "Owner Ref",
        "Notes",
        ""
      })
  void noUnknownColumnOfBiddersIsDropped(String heading) throws BadFile {
    String header = "Bidder," + heading + ",Status\nann,,approved\n";
    assertThat(faults(() -> statuses(header + "sam,x,approved\n")))
        .singleElement()
        .asString()
        .startsWith("B1");
    assertThat(statuses(header)).containsExactly(APPROVED);
  }

  @Test
  void aYesUnderAnUnknownHeadingIsNeverTakenForApproval() throws BadFile {
    String file = "Bidder,Blocked Status\nsam,Yes\nann,No\n";
    assertThat(faults(() -> statuses(file)))
        .singleElement()
        .asString()
        .endsWith("to a field, or skip it");
    assertThat(faults(() -> statuses(file, "map=Blocked Status:Status")))
        .hasSize(2)
        .allMatch(fault -> fault.endsWith("map the column to Approved or Barred"));
    assertThat(statuses(file, "map=Blocked Status:Barred")).containsExactly(DECLINED, UNREGISTERED);
    assertThat(statuses("Bidder,OK\na,y\nb,n", "map=OK:Approved"))
        .containsExactly(APPROVED, DECLINED);
    assertThat(statuses("Bidder,State\na,pending", "map=State:Status")).containsExactly(PENDING);
  }

  @Test
  void theColumnThatKeepsABidderOutCounts() throws BadFile {
    String file = "Bidder,Status,OK,Stop,Debt\na,approved,y,no,yes\nb,pending,y,no,\nc,yes,n,,\n";
    String[] map = {"map=OK:Approved", "map=Stop:Barred", "map=Debt:Barred"};
    assertThat(statuses(file, map)).containsExactly(DECLINED, PENDING, DECLINED);
    assertThat(faults(() -> statuses(file + "d,,,since May,\n", map)))
        .containsExactly("C5: this cell must say yes or no", "D5: \"since May\" is not yes or no");
  }

  @Test
  void aHeaderIsFoundByItsMappedHeadings() throws BadFile {
    String file = "Auktion\nLos;Titel;Preis (Start);Preis: min\n1;Clock;100;900\n";
    String[] map = {
      "map=Los:Lot", "map=column B:Title", "map=Preis (Start):Opening", "map=Preis: min:Reserve"
    };
    assertThat(lots(file, LIVE, map)).isEqualTo(lots(CLEAN, LIVE));
  }

  @Test
  void aColumnIsNamedInAnyCaseThoughItsCapitalsAreSpeltOtherwise() throws BadFile {
    assertThat(lots("Lot,Title,Opening,GRÖSSE\n1,a,5,3", LIVE, "skip=Größe")).hasSize(1);
  }

  @Test
  void aMappedColumnIsCheckedLikeAnyOther() {
    String dollars = CLEAN.replace("Reserve", "Floor (USD)");
    assertThat(faults(() -> lots(dollars, LIVE, "map=Floor (USD):Reserve")))
        .containsExactly("D1: \"Floor (USD)\" is not in the sale's currency, GBP");
    assertThat(faults(() -> lots(MINIMUM, LIVE, "map=Minimum:Opening")))
        .containsExactly("D1: \"Minimum\" means the same as the column \"Opening\"; skip one");
  }

  @Test
  void keptChoicesSuitOtherFilesButAMisspeltOneDropsNothing() throws BadFile {
    assertThat(lots(CLEAN, LIVE, "map=Minimum:Reserve", "skip=Shelf", "skip_unknown=true"))
        .isEqualTo(lots(CLEAN, LIVE));
    assertThat(faults(() -> lots(MINIMUM, LIVE, "map=Minimun:Reserve", "skip_unknown=true")))
        .singleElement()
        .asString()
        .startsWith("1: there is no column \"Minimun\"");
  }

  @Test
  void choicesThatMakeNoSenseAreRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> hints("map=Minimum"));
    assertThatIllegalArgumentException().isThrownBy(() -> hints("map=A:Lot", "map=a:Title"));
    assertThatIllegalArgumentException().isThrownBy(() -> hints("map=A:Lot", "skip=A"));
    assertThat(faults(() -> lots(MINIMUM, LIVE, "map=Minimum:Floor")))
        .singleElement()
        .asString()
        .contains("the fields are [Lot, Title, Opening, Reserve");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LotNum,Title,StartPrice,Reserve Price,Quantity,Style & Period,Height (cm)",
        "Lot,Title,Start Price,Reserve Price,Lot ID,Pending Bids,Hits",
        "Number,Title,StartPrice,Reserve,CategoryCode,Address1,Lot Link",
        "lot,title,opening,reserve,status,price,settlement_status"
      })
  void theUsualColumnsOfAPlatformNeedNoOption(String header) throws BadFile {
    var lot = lots(CLEAN, LIVE).getFirst().toBuilder();
    if (header.contains("Style & Period")) {
      lot.addAttributes("Style & Period: b");
    }
    assertThat(lots(header + "\n1,Clock,100.00,900,a,b,c\n", LIVE)).containsExactly(lot.build());
  }

  @Test
  void aPlatformsOwnHeadingsAreUnknownInOtherFiles() {
    assertThat(faults(() -> lots("Lot,Title,Opening,Status,Price\n1,a,5,withdrawn,9", LIVE)))
        .hasSize(2);
  }

  @Test
  void aStateIsLeftOutOnlyAsPartOfAnAddress() throws BadFile {
    assertThat(faults(() -> statuses("Bidder,Country,State\nsam,UK,declined")))
        .singleElement()
        .asString()
        .startsWith("C1");
    assertThat(statuses("Bidder,City,State\nsam,Austin,TX")).containsExactly(UNREGISTERED);
  }

  @Test
  void aRemarkMayTurnAYesIntoABar() throws BadFile {
    String file = "Bidder,Status (blocked?)\nsam,yes";
    assertThat(faults(() -> statuses(file)))
        .singleElement()
        .asString()
        .endsWith("map the column to Approved or Barred");
    assertThat(statuses(file, "map=Status (blocked?):Barred")).containsExactly(DECLINED);
    for (String heading : List.of("Approved (Y/N)", "Approved? [yes or no]")) {
      assertThat(statuses("Bidder," + heading + "\na,y\nb,n")).containsExactly(APPROVED, DECLINED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Estimate (reserve)", "Buy Now Price [Reserve Price]"})
  void aHeadingWhoseRemarkNamesAnotherFieldIsAskedAbout(String heading) throws BadFile {
    String file = CLEAN.replace("Reserve", heading);
    assertThat(faults(() -> lots(file, LIVE))).singleElement().asString().startsWith("D1");
    assertThat(lots(file, LIVE, "map=" + heading + ":Reserve")).isEqualTo(lots(CLEAN, LIVE));
    assertThat(statuses("Username (email)\nann@example.com")).hasSize(1);
  }

  /** Version 0.4.0 saved this file, and a retry's answer must name the same columns. */
  @Test
  void aPlatformsNamesForFieldsGiveWayToTheUsualOnes() throws BadFile {
    byte[] file =
        "Number,Lot,Title,StartPrice,CategoryCode,Main Image\n7,1,a,5,X,a.jpg".getBytes(UTF_8);
    assertThat(Catalogue.read(file, LIVE, hints().unjudged()).reading().getIgnoredColumnsList())
        .containsExactly("Number", "CategoryCode", "Main Image");
  }

  @Test
  void aBidderAboveTheHeaderIsNotDropped() throws BadFile {
    String file = "uma,declined\nBidder,Status\n123,approved\n";
    assertThat(faults(() -> statuses(file, "skip_unknown=true")))
        .containsExactly(
            "1: the row is above the header in row 2; move it below, or skip \"row 1\"");
    assertThat(statuses(file, "skip=row 1")).containsExactly(APPROVED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Spring sale,", "\"Bidders, spring\"", "Sale:,Spring", ",Spring,2030"})
  void aTitleAboveTheHeaderPasses(String title) throws BadFile {
    assertThat(statuses(title + "\n\nBidder,Status\nvic,approved\n")).containsExactly(APPROVED);
  }
}
