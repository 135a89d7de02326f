package gavel.gateway.json;

import gavel.protocol.auction.SaleTerms;

/** The other platforms in a sale's terms, in JSON. */
final class PlatformJson {
  private PlatformJson() {}

  static void read(Fields fields, SaleTerms.Builder terms) {
    for (Fields each : fields.objects("platforms", ChargeJson.MAX_ITEMS)) {
      each.only("code", "title", "first_paddle", "last_paddle");
      terms
          .addPlatformsBuilder()
          .setCode(each.id("code"))
          .setTitle(each.text("title", Fields.MAX_LINE_CHARS))
          .setFirstPaddle((int) each.number("first_paddle", 1, Integer.MAX_VALUE))
          .setLastPaddle((int) each.number("last_paddle", 1, Integer.MAX_VALUE));
    }
  }

  static void write(JsonWriter out, SaleTerms terms) {
    if (terms.getPlatformsCount() > 0) {
      out.objects(
          "platforms",
          terms.getPlatformsList(),
          (item, each) ->
              item.text("code", each.getCode())
                  .text("title", each.getTitle())
                  .number("first_paddle", each.getFirstPaddle())
                  .number("last_paddle", each.getLastPaddle()));
    }
  }
}
