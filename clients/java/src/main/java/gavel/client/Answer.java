package gavel.client;

import tools.jackson.databind.JsonNode;

/** An HTTP answer, with its body exactly as it came. */
public record Answer(int status, String body) {
  /** Whether this status settles a bid's key: a receipt, or a recorded refusal. */
  public static boolean settles(int status) {
    return status == 201 || status == 409;
  }

  /** Whether the same request may get a different answer later. */
  public static boolean isTemporary(int status) {
    return status == 429 || status >= 500;
  }

  public JsonNode json() {
    return Json.MAPPER.readTree(body);
  }
}
