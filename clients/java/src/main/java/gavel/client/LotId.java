package gavel.client;

import tools.jackson.databind.JsonNode;

record LotId(String sale, String lot) {
  static LotId of(JsonNode message) {
    return new LotId(message.path("sale").asString(""), message.path("lot").asString(""));
  }
}
