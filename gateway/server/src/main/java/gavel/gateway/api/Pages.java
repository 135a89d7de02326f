package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.gateway.json.Problem;
import gavel.protocol.directory.Targets;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The pages, their scripts and the OpenAPI document, from the class path. */
final class Pages {
  private static final String OPEN_API = "gateway/openapi.yaml";

  /** The one page that may be framed, and only by a gateway's. */
  private static final String SIGN_OUT = "web/bidder/sign-out.html";

  private static final Pattern ASSET = Pattern.compile("web/[a-z]+/[a-z-]+\\.(js|css|svg)");
  private static final Pattern GZIP =
      Pattern.compile("\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/json");

  /** Holds only files that exist, so it is no larger than the web module. */
  private static final Map<String, File> files = new ConcurrentHashMap<>();

  private static final class File {
    final byte[] bytes;
    final byte[] zipped;
    final String checksum;

    /** Those of a page's own script and styles. */
    final String hashes;

    File(byte[] bytes, String hashes) throws IOException {
      var crc = new CRC32();
      crc.update(bytes);
      var out = new ByteArrayOutputStream();
      try (var zip = new GZIPOutputStream(out)) {
        zip.write(bytes);
      }
      this.bytes = bytes;
      this.zipped = out.toByteArray();
      this.checksum = bytes.length + "-" + Long.toHexString(crc.getValue());
      this.hashes = hashes;
    }
  }

  private Pages() {}

  static Consumer<ApiCall> page(String name) {
    String file = "web/" + name + "/index.html";
    return call -> {
      if (call.request().route().segments().contains("{sale}")) {
        call.lane()
            .steering()
            .targets(call.request().sale(), targets -> call.step(() -> serve(call, file, targets)));
      } else {
        serve(call, file);
      }
    };
  }

  static void asset(ApiCall call) {
    String name = "web/" + call.request().id("folder") + "/" + call.request().id("file");
    if (!ASSET.matcher(name).matches() && !name.equals(SIGN_OUT)) {
      throw Problem.notFound("there is no such file");
    }
    serve(call, name);
  }

  static void openApi(ApiCall call) {
    serve(call, OPEN_API);
  }

  static void home(ApiCall call) {
    if (call.lane().config().demo()) {
      redirect(call, "/sales/demo");
      return;
    }
    SaleList.frontHouse(
        call, house -> redirect(call, house.isEmpty() ? "/staff" : "/houses/" + escape(house)));
  }

  /** An id as it stands in an address. */
  static String escape(String id) {
    return URLEncoder.encode(id, UTF_8).replace("+", "%20");
  }

  private static void redirect(ApiCall call, String location) {
    FullHttpResponse response = Responses.bytes(302, HttpHeaderValues.TEXT_PLAIN);
    response.headers().set(HttpHeaderNames.LOCATION, location);
    call.reply(response);
  }

  private static void serve(ApiCall call, String name) {
    serve(call, name, Targets.getDefaultInstance());
  }

  /** A sale's page may also reach the gateways to which that sale's clients are now steered. */
  private static void serve(ApiCall call, String name, Targets steered) {
    File file = files.get(name);
    if (file != null) {
      call.reply(response(call, name, file, steered));
    } else {
      call.offLane(
          () -> files.computeIfAbsent(name, Pages::read),
          read -> call.reply(response(call, name, read, steered)));
    }
  }

  private static File read(String name) {
    try {
      if (name.endsWith(".html")) {
        var page = new Bundle("/" + name, path -> new String(resource(path), UTF_8));
        return new File(page.html().getBytes(UTF_8), page.hashes());
      }
      byte[] bytes = resource("/" + name);
      // The document is kept as YAML for people to read, and served as JSON for tools.
      return new File(
          name.equals(OPEN_API)
              ? JsonMapper.shared().writeValueAsBytes(YAMLMapper.shared().readTree(bytes))
              : bytes,
          "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] resource(String path) {
    try (InputStream in = Pages.class.getResourceAsStream("/gavel" + path)) {
      if (in == null) {
        throw Problem.notFound("there is no such file");
      }
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FullHttpResponse response(ApiCall call, String name, File file, Targets steered) {
    String type = TYPES.getOrDefault(name.substring(name.lastIndexOf('.') + 1), "text/plain");
    String accepted = call.request().header(HttpHeaderNames.ACCEPT_ENCODING);
    boolean zips = accepted != null && GZIP.matcher(accepted).find();
    String tag = "\"" + file.checksum + (zips ? "-gzip\"" : "\"");
    FullHttpResponse response = Responses.bytes(200, type, zips ? file.zipped : file.bytes);
    if (zips) {
      response.headers().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    }
    response
        .headers()
        .set(HttpHeaderNames.ETAG, tag)
        .add(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING)
        .set(HttpHeaderNames.CACHE_CONTROL, caching(name))
        .set(
            HttpHeaderNames.CONTENT_SECURITY_POLICY,
            policy(name, file, call.lane().config().peers(), steered))
        .set("x-content-type-options", "nosniff")
        .set("referrer-policy", "no-referrer");
    return Responses.unlessHeld(response, call.request());
  }

  /**
   * A page is one file, so a shared cache cannot mix two releases in it. It is kept only briefly,
   * since its policy lists the gateways to which it may be steered.
   */
  private static String caching(String name) {
    if (name.endsWith(".html")) {
      return "max-age=0, s-maxage=5";
    }
    return name.endsWith(".svg") ? "max-age=86400" : "no-cache";
  }

  /** Only our own scripts run, and they can reach only the gateways. Images may be anywhere. */
  private static String policy(String name, File file, List<String> peers, Targets steered) {
    String gateways = ("'self' " + String.join(" ", peers)).strip();
    String others =
        Stream.concat(peers.stream(), steered.getTargetsList().stream().map(Targets.Target::getUrl))
            .distinct()
            .map(peer -> " " + peer + " " + peer.replaceFirst("^http", "ws"))
            .collect(Collectors.joining());
    return ("default-src 'self' " + file.hashes).strip()
        + "; img-src 'self' https: blob:; connect-src 'self'"
        + others
        + BroadcasterSources.of(steered.getPool())
        + "; frame-src "
        + gateways
        + "; base-uri 'none'; form-action 'none'; frame-ancestors "
        + (name.equals(SIGN_OUT) ? gateways : "'none'");
  }
}
