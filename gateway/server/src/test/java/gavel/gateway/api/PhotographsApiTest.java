package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.gateway.auth.Role;
import gavel.gateway.photographs.ArchivedPhotographs;
import gavel.gateway.photographs.MemoryStore;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Matching files to lots, keeping their copies, and what an upload does to a catalogue. */
class PhotographsApiTest extends ApiFixture {
  private static final String PHOTOGRAPHS = SALE + "/photographs/";

  private final MemoryStore store = new MemoryStore();
  private final Map<String, ByteString> stored = store.objects;

  @BeforeEach
  void startWithAStore() {
    photographs = store;
    gateway = gateway(false);
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live','registration':'open'}").is(201);
  }

  private void lots(String... ids) {
    for (String id : ids) {
      put(SALE + "/lots/" + Pages.escape(id), admin, "{'title':'Vase','opening':10000}").is(201);
    }
  }

  private Reply match(String... names) {
    String body = JsonMapper.shared().writeValueAsString(Map.of("names", names));
    return send("POST", PHOTOGRAPHS + "match", admin, body);
  }

  private static byte[] jpeg(int side) throws IOException {
    var out = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(side, 8, BufferedImage.TYPE_INT_RGB), "jpg", out);
    return out.toByteArray();
  }

  private static String hash(String original) {
    return HexFormat.of().formatHex(Bundle.sha256(original.getBytes(UTF_8)));
  }

  private Reply keep(String original, String size, byte[] jpeg) {
    return send("POST", PHOTOGRAPHS + hash(original) + "/" + size + ".jpg", admin, jpeg);
  }

  private Reply attach(String lot, String name, String original, String query) {
    String body = "{'photographs':[{'name':'%s','sha256':'%s'}]}".formatted(name, hash(original));
    return post(SALE + "/lots/" + lot + "/photographs" + query, admin, body);
  }

  private Reply upload(String lot, String name, String original) throws IOException {
    for (String size : List.of("large", "medium", "small")) {
      assertThat(keep(original, size, jpeg(8)).status()).isIn(200, 201);
    }
    return attach(lot, name, original, "");
  }

  private List<String> images(String lot) {
    JsonNode entry = get(SALE + "/lots/" + lot + "/entry", NOBODY).is(200).json();
    return entry.path("images").valueStream().map(JsonNode::asString).toList();
  }

  private List<String> names(String lot) {
    return images(lot).stream()
        .map(image -> URLDecoder.decode(image.replaceFirst(".*=", ""), UTF_8))
        .toList();
  }

  @Test
  void namesFindTheirLotsInOrderAndStraysAreNamed() {
    lots("27", "27A");
    match("27_10.jpg", "27A_1.jpg", "27_2.jpg", "99_1.jpg", "27_1.jpg")
        .is(
            200,
            "lots/0/lot=27",
            "lots/0/names=[\"27_1.jpg\",\"27_2.jpg\",\"27_10.jpg\"]",
            "lots/1/names=[\"27A_1.jpg\"]",
            "unmatched/0/name=99_1.jpg",
            "unmatched/1=");
  }

  @Test
  void namesMayBeSpeltAsPeopleSaveThem() {
    lots("27A", "É1");
    match("Lot 027a-03.JPEG", "27A (2).png", "27a.TIF", "27A_b.jpg", "E\u03011.jpg", ".DS_Store")
        .is(
            200,
            "lots/0/names=[\"27a.TIF\",\"27A (2).png\",\"Lot 027a-03.JPEG\",\"27A_b.jpg\"]",
            "lots/1/lot=É1",
            "unmatched=[]");
  }

  @Test
  void aDoubtfulNameIsNeverGuessedAt() {
    lots("7", "007", "1", "1-2");
    Reply found = match("007_1.jpg", "07_1.jpg", "1-2.jpg", "1_5.jpg", "1_5.PNG", "7_2.heic");
    found.is(200, "lots/0/lot=007", "lots/1=");
    assertThat(found.json().get("unmatched").findValuesAsString("reason"))
        .zipSatisfy(
            List.of("could be for", "lot 1-2 or 1", "same name", "same name", "export it"),
            (reason, words) -> assertThat(reason).contains(words));
  }

  @Test
  void aLetterAfterADashMayBeAnotherLots() {
    lots("27", "27A");
    match("27-A.jpg", "27-B.jpg", "27_a.jpg")
        .is(200, "lots/0/lot=27", "lots/0/names=[\"27_a.jpg\",\"27-B.jpg\"]", "lots/1=")
        .is(200, "unmatched/0/name=27-A.jpg");
  }

  @Test
  void laterFilesJoinInOrderOrReplaceAndARepeatChangesNothing() throws IOException {
    put(LOT, admin, "{'title':'V','opening':100,'reserve':900,'images':['https://a.example/x']}");
    upload("1", "1_10.jpg", "ten").is(201);
    upload("1", "1_1.jpg", "one").is(201);
    upload("1", "1_2.jpg", "two").is(201);
    assertThat(names("1")).containsExactly("https://a.example/x", "1_1.jpg", "1_2.jpg", "1_10.jpg");
    List<String> before = images("1");
    String feed = get(SALE + "/events", admin).text();
    assertThat(feed).contains("\"field\":\"images\"");
    upload("1", "1_2.jpg", "two").is(200);
    assertThat(get(SALE + "/events", admin).text()).isEqualTo(feed);
    upload("1", "1_2.PNG", "retaken").is(201);
    assertThat(images("1")).hasSize(4).doesNotContain(before.get(2)).endsWith(before.get(3));
    get(LOT + "/entry", admin).is(200, "reserve=900");
  }

  @Test
  void aFileThatTheCatalogueNamesFindsItsLotAndOutlastsTheNextImport() throws IOException {
    String file = "Lot,Title,Opening,Image\n1,Vase,100,C:\\shoot\\1a.png\n1A,Rug,50,\n";
    send("POST", SALE + "/catalogue", admin, file).is(200, "created=2");
    match("1A.PNG").is(200, "lots/0/lot=1", "lots/1=");
    upload("1", "1A.PNG", "vase").is(201);
    upload("1A", "1A_1.jpg", "rug").is(201);
    match("1A.PNG").is(200, "lots/0/lot=1", "lots/1=");
    send("POST", SALE + "/catalogue", admin, file.replace("100", "120")).is(200, "updated=1");
    assertThat(names("1")).containsExactly("1A.PNG");
    assertThat(names("1A")).containsExactly("1A_1.jpg");
  }

  @Test
  void oneNameInTwoFoldersIsTwoPhotographs() throws IOException {
    String file =
        """
        Lot,Title,Opening,Image,Image 2
        1,Vase,100,C:\\Day1\\a.png,
        2,Rug,50,day2/a.png,
        3,Jug,5,day1/b.png,day2/b.png
        4,Urn,5,day1/c.png,
        """;
    send("POST", SALE + "/catalogue", admin, file).is(200, "created=4");
    match("a.png", "other/b.png", "day2/c.png").is(200, "lots=[]", "unmatched/2/name=day2/c.png");
    match("export/c.png").is(200, "lots/0/lot=4");
    for (int round = 0; round < 2; round++) {
      match("day1/a.png", "day2/a.png", "day2/.DS_Store")
          .is(200, "lots/0/lot=1", "lots/1/names=[\"day2/a.png\"]", "unmatched=[]");
      upload("1", "day1/a.png", "vase");
      upload("2", "day2/a.png", "rug");
      upload("3", "day1/b.png", "front");
      upload("3", "day2/b.png", "back");
    }
    assertThat(images("3")).map(image -> image.split("/", 0)[2]).hasSize(2).doesNotHaveDuplicates();
  }

  private void draftOfVaseAndBowl() {
    put("/v1/sales/d", admin, "{'title':'T','currency':'GBP','kind':'live','visibility':'draft'}")
        .is(201);
    send("POST", "/v1/sales/d/catalogue", admin, "Lot,Title,Opening\n1,Vase,1\n1A,Bowl,1").is(200);
  }

  private void giveTheBowlTheVasesNumber() {
    post("/v1/sales/d/lots/1/renumber", admin, "{'new_lot':'2'}").is(200);
    post("/v1/sales/d/lots/1A/renumber", admin, "{'new_lot':'1'}").is(200);
  }

  private Reply attachInDraft(String query) throws IOException {
    for (String size : List.of("large", "medium", "small")) {
      keep("vase", size, jpeg(8));
    }
    String body =
        "{'photographs':[{'name':'shoot/1_1.jpg','sha256':'%s'}]}".formatted(hash("vase"));
    return post("/v1/sales/d/lots/1/photographs" + query, admin, body);
  }

  @Test
  void aFolderThatIsSentAgainAfterRenumberingReachesNoOtherGoods() throws IOException {
    draftOfVaseAndBowl();
    assertThat(attachInDraft("").is(201).text()).doesNotContain("shoot");
    giveTheBowlTheVasesNumber();
    post("/v1/sales/d/photographs/match", admin, "{'names':['1_1.jpg','1_2.jpg']}")
        .is(200, "lots=[]");
    post("/v1/sales/d/photographs/match", admin, "{'names':['Lot 1 (1).jpg']}")
        .is(200, "lots/0/title=Bowl");
  }

  @Test
  void aMatchFromBeforeARenumberingAddsNothing() throws IOException {
    draftOfVaseAndBowl();
    JsonNode match = post("/v1/sales/d/photographs/match", admin, "{'names':['1_1.jpg']}").json();
    giveTheBowlTheVasesNumber();
    attachInDraft("?based_on=" + match.get("revision")).is(409, "code=edited_meanwhile");
  }

  @Test
  void whatWasBidOnIsReplacedOnlyOnStaffsWord() throws IOException {
    lots("1");
    upload("1", "1_1.jpg", "vase").is(201);
    bid("ada", "k", "{'amount':10000,'kind':'max'}").is(201);
    upload("1", "1_1.jpg", "another vase").refuses(409, "lot_conflict", "same_goods");
    attach("1", "1_1.jpg", "another vase", "?same_goods=true").is(201, "price=10000");
  }

  @Test
  void aCopyIsServedToAnyoneWithoutItsMetadata() throws IOException {
    lots("1");
    String plain = new String(jpeg(8), ISO_8859_1);
    String located = "\u00ff\u00d8\u00ff\u00e1\0\10GPS 51" + plain.substring(2) + "GPS 52";
    keep("vase", "small", located.getBytes(ISO_8859_1)).is(201);
    assertThat(stored.values())
        .containsExactly(ByteString.copyFrom(jpeg(8)), ByteString.copyFromUtf8("h\0s"));
    upload("1", "1.jpg", "vase").is(201);
    Reply small = get(images("1").getFirst().replace("large", "small"), NOBODY).is(200);
    assertThat(small.headers().get("cache-control")).contains("immutable");
    assertThat(small.text()).isEqualTo(new String(jpeg(8), UTF_8));
    get("/photographs/" + hash("nothing") + "/small.jpg", NOBODY).is(404);
    get("/photographs/secrets/small.jpg", NOBODY).is(404);
  }

  @Test
  void aBadCopyIsRefusedAndNoLotShowsAPartOfAPhotograph() throws IOException {
    lots("1");
    keep("a", "small", jpeg(401)).refuses(400, "invalid", "400 pixels");
    keep("a", "small", "<svg/>".getBytes(UTF_8)).refuses(400, "invalid", "JPEG");
    for (int length = 0; length < jpeg(8).length; length += 29) {
      keep("a", "small", Arrays.copyOf(jpeg(8), length)).is(400);
    }
    keep("a", "large", jpeg(2048)).is(201);
    store.full = true;
    keep("a", "small", jpeg(8)).is(503, "code=store_unavailable");
    get(PHOTOGRAPHS + hash("a"), admin).is(200, "stored=false");
    attach("1", "1.jpg", "a", "").refuses(400, "invalid", "every size");
  }

  @Test
  void housesShareNothingAndOnlyAdminsUpload() throws IOException {
    lots("1");
    upload("1", "1.jpg", "vase").is(201);
    String rival = token("other", "eve", Role.ADMIN);
    put("/v1/sales/theirs", rival, "{'title':'T','currency':'GBP'}").is(201);
    get("/v1/sales/theirs/photographs/" + hash("vase"), rival).is(200, "stored=false");
    post(PHOTOGRAPHS + "match", rival, "{'names':['1.jpg']}").is(404);
    send("POST", PHOTOGRAPHS + hash("x") + "/small.jpg", bidder("ada"), jpeg(8)).is(403);
  }

  @Test
  void aGatewayWithoutAStoreNamesTheOption() {
    photographs = null;
    gateway = gateway(false);
    match("1.jpg").refuses(409, "no_photograph_store", "--photographs");
  }

  @Test
  void aHouseMayAddHalfOfWhatIsLeftInAStoreThatIsFilling() throws IOException {
    keep("0", "large", jpeg(8)).is(201);
    // Each comes with the record of its sale.
    store.scarceRoom = 32L * stored.values().iterator().next().size() + 10L * "h\0s".length();
    for (int n = 1; n < 10; n++) {
      keep("" + n, "large", jpeg(8)).is(201);
    }
    keep("10", "large", jpeg(8)).is(201);
    keep("11", "large", jpeg(8)).is(413, "code=too_large");
    keep("0", "large", jpeg(8)).is(200);

    String other = token("other", "kit", Role.ADMIN);
    put("/v1/sales/others", other, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    send("POST", "/v1/sales/others/photographs/" + hash("0") + "/large.jpg", other, jpeg(8))
        .is(201);
  }

  @Test
  void aClusterWithAnArchiveConfirmsNoneThatTheGatewayCannotCopyThere() throws IOException {
    lots("1");
    ledger.hasArchive = true;
    match("1.jpg").refuses(409, "no_photograph_store", "--archive");
    upload("1", "1.jpg", "vase").refuses(409, "no_photograph_store", "--archive");

    photographs = new ArchivedPhotographs(store, new MemoryStore());
    gateway = gateway(false);
    upload("1", "1.jpg", "vase").is(201);
  }
}
