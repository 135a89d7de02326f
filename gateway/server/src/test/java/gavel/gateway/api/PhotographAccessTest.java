package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.gateway.photographs.MemoryStore;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who can read a photograph that was uploaded to a draft. */
class PhotographAccessTest extends ApiFixture {
  private static final String DRAFT = "/v1/sales/d";
  private static final String TERMS =
      "{'title':'T','currency':'GBP','kind':'live','visibility':'%s'}";
  private static final String SHA = "ab".repeat(32);

  private final MemoryStore store = new MemoryStore();
  private String address = "";

  @BeforeEach
  void uploadToADraft() throws IOException {
    photographs = store;
    gateway = gateway(false);
    put(SALE, admin, TERMS.formatted("public")).is(201);
    put(DRAFT, admin, TERMS.formatted("draft")).is(201);
    address = upload(DRAFT);
  }

  private String upload(String sale) throws IOException {
    put(sale + "/lots/1", admin, "{'title':'Vase','opening':100}");
    var jpeg = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(8, 8, BufferedImage.TYPE_INT_RGB), "jpg", jpeg);
    for (String size : List.of("large", "medium", "small")) {
      send("POST", sale + "/photographs/" + SHA + "/" + size + ".jpg", admin, jpeg.toByteArray());
    }
    String body = "{'photographs':[{'name':'1.jpg','sha256':'%s'}]}".formatted(SHA);
    return post(sale + "/lots/1/photographs", admin, body)
        .is(201)
        .json()
        .at("/images/0")
        .asString();
  }

  private Reply save(String how, String sale, String token) {
    String lot = "'title':'Vase','opening':100,'images':['" + address + "']";
    return switch (how) {
      case "lot" -> put(sale + "/lots/1", token, "{" + lot + "}");
      case "list" -> post(sale + "/lots", token, "[{'lot':'1'," + lot + "}]");
      case "file" ->
          send("POST", sale + "/catalogue", token, "Lot,Title,Opening,Image\n1,Vase,1," + address);
      default -> post(sale + "/lots/1/edit", token, "{" + lot + "}");
    };
  }

  @Test
  void onlyItsStaffSeeItUntilTheDraftIsPublished() {
    get(address, NOBODY).is(404);
    get(address, bidder("ada")).is(404);
    get(address, token("other", "eve", Role.ADMIN)).is(404);
    assertThat(get(address, admin).is(200).headers().get("cache-control")).isEqualTo("no-store");
    get(address, NOBODY).is(404);
    put(DRAFT, admin, TERMS.formatted("public")).is(200);
    assertThat(get(address, NOBODY).is(200).headers().get("cache-control")).contains("public");
  }

  @Test
  void nobodySeesItOnceItsSaleIsDeleted() {
    get(address, admin).is(200);
    send("DELETE", DRAFT, admin, "").is(200);
    get(address, NOBODY).is(404);
    get(address, admin).is(404);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lot", "list", "file", "edit", "upload"})
  void anotherSaleThatUsesItKeepsIt(String how) throws IOException {
    get(address, NOBODY).is(404);
    put(LOT, admin, "{'title':'Vase','opening':100}").is(201);
    if (how.equals("upload")) {
      upload(SALE);
    } else {
      save(how, SALE, admin).is(200);
    }
    send("DELETE", DRAFT, admin, "").is(200);
    get(address, NOBODY).is(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lot", "list", "file", "edit"})
  void onlyASaveThatBringsItToASaleNeedsTheStore(String how) {
    put(LOT, admin, "{'title':'Vase','opening':100}").is(201);
    store.objects.clear();
    store.full = true;
    save(how, DRAFT, admin).is(200);
    save(how, SALE, admin).is(503, "code=store_unavailable");
  }

  @Test
  void anotherHouseCannotPublishIt() {
    String rival = token("other", "eve", Role.ADMIN);
    put("/v1/sales/theirs", rival, TERMS.formatted("public")).is(201);
    save("lot", "/v1/sales/theirs", rival).is(201);
    get(address, NOBODY).is(404);
  }

  @Test
  void oneThatAnEarlierReleaseKeptStaysPublicWhateverUsesItNext() throws IOException {
    store.objects.keySet().removeIf(name -> name.startsWith("uses/"));
    put("/v1/sales/e", admin, TERMS.formatted("draft")).is(201);
    upload("/v1/sales/e");
    get(address, NOBODY).is(200);
  }
}
