package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.gateway.json.Problem;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;

/**
 * A request's path and query. The path is split before it is decoded, so an id may hold a slash.
 */
record Target(List<String> segments, Map<String, List<String>> query) {
  static Target parse(String uri) {
    if (!uri.startsWith("/") || !isAscii(uri)) {
      throw Problem.invalid("the path must start with / and be percent-encoded");
    }
    var decoder = new QueryStringDecoder(uri);
    try {
      return new Target(split(decoder.rawPath()), decoder.parameters());
    } catch (IllegalArgumentException e) {
      throw badEscape();
    }
  }

  static List<String> split(String path) {
    return List.of(path.substring(1).split("/", -1));
  }

  /** A segment with its escapes decoded. */
  String segment(int index) {
    String raw = segments.get(index);
    if (raw.indexOf('%') < 0) {
      return raw;
    }
    try {
      // Decoding leniently would give one id for different bytes that are not UTF-8.
      byte[] bytes = new QueryStringDecoder(raw, ISO_8859_1).path().getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw badEscape();
    }
  }

  static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  private static Problem badEscape() {
    return Problem.invalid("the address has a % escape that is not UTF-8");
  }
}
