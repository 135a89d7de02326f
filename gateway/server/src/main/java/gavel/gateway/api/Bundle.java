package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A page with its styles and its modules inside it, so that it loads in one request, and never from
 * two releases at once. Modules may use only named imports and exports, and no cycles. No line of a
 * string may look like a comment.
 */
final class Bundle {
  private static final Pattern STYLE =
      Pattern.compile("<link rel=\"stylesheet\" href=\"(.+?)\" />");
  private static final Pattern SCRIPT =
      Pattern.compile("<script type=\"module\" src=\"(.+?)\"></script>");
  private static final Pattern IMPORT =
      Pattern.compile("(?m)^import (\\{[\\w\\s,]*}) from \"(.+)\";$");
  private static final Pattern EXPORT =
      Pattern.compile("(?m)^export ((?:class|const|(?:async )?function) (\\w+)|\\{ (\\w+) };$)");

  /** One that has its lines to itself. Those are a third of what a page would download. */
  private static final Pattern COMMENT =
      Pattern.compile("(?m)^ *(//.*|/\\*\\*[^*]*+(?:\\*(?!/)[^*]*+)*+\\*/)\n");

  private static final Pattern UNSUPPORTED =
      Pattern.compile("(?m)^(import|export)\\b.*|(?i)</(script|style)|<!--");

  /** Stands for the number of a module whose imports are still being linked. */
  private static final int LINKING = -1;

  private final UnaryOperator<String> read;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final List<String> modules = new ArrayList<>();
  private final List<String> hashes = new ArrayList<>();
  private final String html;

  /** {@code read} gives the text at a path, such as {@code /web/room/main.js}. */
  Bundle(String page, UnaryOperator<String> read) {
    this.read = read;
    String styled =
        STYLE
            .matcher(read.apply(page))
            .replaceAll(link -> inline("<style>", read.apply(link.group(1)), "</style>"));
    html =
        SCRIPT
            .matcher(styled)
            .replaceAll(
                script -> {
                  link(script.group(1));
                  return inline("<script type=\"module\">", String.join("", modules), "</script>");
                });
  }

  String html() {
    return html;
  }

  /** What a security policy must allow for the page's own styles and script. */
  String hashes() {
    return String.join(" ", hashes);
  }

  private String inline(String open, String text, String close) {
    Matcher unsupported = UNSUPPORTED.matcher(text);
    if (unsupported.find()) {
      throw new IllegalStateException("a bundle cannot hold " + unsupported.group());
    }
    hashes.add("'sha256-" + Base64.getEncoder().encodeToString(sha256(text.getBytes(UTF_8))) + "'");
    return Matcher.quoteReplacement(open + text + close);
  }

  static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Adds a module after those that it imports. Returns the number of the constant that holds it.
   */
  private int link(String path) {
    Integer known = numbers.putIfAbsent(path, LINKING);
    if (known != null && known == LINKING) {
      throw new IllegalStateException(path + " imports itself, by way of others");
    } else if (known != null) {
      return known;
    }
    String linked =
        IMPORT
            .matcher(COMMENT.matcher(read.apply(path)).replaceAll(""))
            .replaceAll(
                names -> {
                  int from = link(URI.create(path).resolve(names.group(2)).getPath());
                  return "const $1 = module" + from + ";";
                });
    List<String> exports = new ArrayList<>();
    String body =
        EXPORT
            .matcher(linked)
            .replaceAll(
                export -> {
                  boolean declares = export.group(2) != null;
                  exports.add(export.group(declares ? 2 : 3));
                  return declares ? "$1" : "";
                });
    numbers.put(path, modules.size());
    modules.add(
        "// %s\nconst module%d = (() => {\n%sreturn { %s };\n})();\n"
            .formatted(path, modules.size(), body, String.join(", ", exports)));
    return modules.size() - 1;
  }
}
