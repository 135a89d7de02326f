package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Formats;
import gavel.gateway.auth.NoticeCodes;
import gavel.gateway.auth.Role;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.house.Profile;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A bidder's one profile in a house, and the paddles of those who register themselves. */
class ProfileApiTest extends HouseFixture {
  private static final String MINE = "/v1/my/profile";
  private static final String ADAS = "/v1/bidders/ada/profile";
  private static final String DETAILS =
      "{'name':'Ada Quill','email':'quill@home.example','telephone':'0207 946','address':'1 Quill St\\nBath'}";

  private Reply save(String query, String key, String body) {
    return send(
        "PUT", MINE + query, bidder("ada"), body.replace('\'', '"'), "Idempotency-Key", key);
  }

  @Test
  void itIsReadOnAnyDeviceAndByStaffButByNobodyElse() {
    get(MINE, bidder("ada")).is(200, "name=null", "revision=0");
    put(MINE, bidder("ada"), DETAILS).is(200, "revision=1");
    gateway = gateway(false);
    get(MINE, bidder("ada")).is(200, "name=Ada Quill", "address=1 Quill St\nBath");
    get(ADAS, clerk).is(200, "telephone=0207 946");

    get(MINE, bidder("ben")).is(200, "name=null");
    get(ADAS, bidder("ben")).is(403);
    get(ADAS, token("rival", "x", Role.ADMIN)).is(200, "name=null");
    get(MINE, tokens.issue("h", "ada", Role.BIDDER, "s", Duration.ofHours(1))).is(403);
  }

  @Test
  void evenAnEmptyOneAndAnOnlinePaddleWaitForFormatSix() {
    var profile = Command.newBuilder().setSaveProfile(Profile.getDefaultInstance());
    var terms = Command.newBuilder().setPutSale(SaleTerms.newBuilder().setFirstOnlinePaddle(5000));
    assertThat(Formats.neededBy(profile.build().toByteString())).isEqualTo(6);
    assertThat(Formats.neededBy(terms.build().toByteString())).isEqualTo(6);
  }

  @Test
  void itsPlaceIsNoSale() {
    timedSale("");
    put(MINE, bidder("ada"), DETAILS).is(200);
    get("/v1/sales", admin).is(200, "sales/0/sale=s", "sales/1=");
    put("/v1/sales/%09profiles%20of%20h", admin, TERMS + "}").is(400);

    ledger.delayMillis = 100;
    ledger.schedule(50_000_000, () -> ledger.mute = true);
    get("/v1/sales", admin).is(200, "sales/0/unavailable=true", "sales/1=");
  }

  @Test
  void aRetryChangesNothingAndALateSaveUndoesNoOther() {
    save("?based_on=0", "first", DETAILS).is(200, "revision=1");
    save("?based_on=0", "first", DETAILS).is(200, "revision=1");
    save("?based_on=1", "second", "{'name':'Ada Byron'}").is(200, "revision=2", "email=null");
    save("?based_on=0", "first", DETAILS).is(409, "code=edited_meanwhile");
    get(ADAS, clerk).is(200, "name=Ada Byron");
  }

  @Test
  void otherDetailsUnderTheSameKeyAreRefused() {
    save("", "k", DETAILS).is(200);
    save("", "k", "{'name':'Ada Byron'}").is(422, "code=key_reused");
    get(ADAS, clerk).is(200, "name=Ada Quill");
  }

  @Test
  void anErasureLeavesNothingThatARetryCouldBringBack() {
    save("", "first", DETAILS).is(200);
    save("?based_on=1", "second", DETAILS).is(200);
    assertThat(ledger.stored()).contains("Quill");

    post("/v1/bidders/ada/erase", admin, "").is(200);
    save("?based_on=1", "second", DETAILS).is(200, "name=null");
    save("?based_on=2", "late", DETAILS).is(409);
    get(ADAS, clerk).is(200, "name=null", "email=null", "telephone=null", "address=null");
    assertThat(ledger.stored()).doesNotContain("Quill", "quill", "0207");
  }

  @Test
  void aNoticesLinkStopsThemAndNoSaveOrErasureStartsThemAgain() {
    String code = NoticeCodes.of(SECRETS.getFirst(), "h", "ada");
    String link = "/v1/houses/h/notices?bidder=ada&code=" + code;
    save("", "first", DETAILS).is(200, "email_notices=true", "text_notices=false");
    save("", "second", DETAILS.replace("}", ",'text_notices':true}")).is(200, "text_notices=true");
    post(link.replace("=ada", "=ben"), NOBODY, "").is(403);
    post(link.replace("/h/", "/rival/"), NOBODY, "").is(403);
    get(ADAS, clerk).is(200, "email_notices=true");

    assertThat(post(link, NOBODY, "List-Unsubscribe=One-Click").is(200).text())
        .doesNotContain("Quill");
    get(ADAS, clerk).is(200, "name=Ada Quill", "email_notices=false", "text_notices=false");
    save("", "third", DETAILS).is(200, "email_notices=false");
    post("/v1/bidders/ada/erase", admin, "").is(200);
    get(ADAS, clerk).is(200, "email_notices=false");
    post(link + "&resume=true", NOBODY, "").is(200);
    get(ADAS, clerk).is(200, "email_notices=true", "text_notices=false");
  }

  @Test
  void itIsBoundedAndSavingAgainTakesNoMoreRoom() {
    save("", "k", "{'name':'%s'}".formatted("n".repeat(201))).refuses(400, "invalid", "200");
    save("", "k", "{'email':'a@b\\r\\nBcc: c@d'}").refuses(400, "invalid", "control");
    save("", "k10", DETAILS).is(200);
    int once = ledger.stored().length();
    for (int i = 11; i < 60; i++) {
      save("", "k" + i, DETAILS).is(200);
    }
    assertThat(ledger.stored().length()).isLessThan(once + 20);
  }

  @Test
  void thoseWhoRegisterThemselvesAreNumberedFromTheFirstOnlinePaddle() {
    timedSale(",'first_online_paddle':5000");
    get(SALE, NOBODY).is(200, "first_online_paddle=5000");
    String own = SALE + "/my/registration";
    put(own, bidder("ada"), "{}").is(201, "paddle=5000");
    put(SALE + "/bidders/room", clerk, "{}").is(201, "paddle=1");
    put(SALE + "/bidders/phone", clerk, "{'paddle':5001}").is(201);
    bid("ben", "k", "{'amount':10000}").is(201);
    get(own, bidder("ben")).is(200, "paddle=5002");

    put(SALE, admin, "{'title':'T','currency':'GBP','first_online_paddle':800}").is(200);
    put(own, bidder("cy"), "{}").is(201, "paddle=800", "status=pending");
    put(SALE, admin, "{'title':'T','currency':'GBP'}").is(200);
    put(own, bidder("di"), "{}").is(201, "paddle=2");
    assertThat(get(SALE + "/history", admin).is(200).text()).contains("first_online_paddle");
  }
}
