package gavel.gateway.config;

import gavel.gateway.auth.IdentityProvider;
import gavel.mail.Mail;
import gavel.mail.Mailer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How anyone may sign in to one house.
 *
 * @param origins the only addresses to which a sign-in may lead back
 */
public record HouseSignIn(String house, List<String> origins, Method method) {
  public static final String SYNTAX = "HOUSE[,SETTING=VALUE]...";

  private static final List<String> SETTINGS = List.of("url", "provider", "secret-file", "from");

  public sealed interface Method {}

  /** The provider's audience is Gavel's client id there. With no secret, it is a public client. */
  public record ByProvider(IdentityProvider provider, @Nullable String secret) implements Method {
    @Override
    public String toString() {
      return provider.toString();
    }
  }

  public record ByEmail(Mailer mailer, String from) implements Method {}

  /** Reads {@link #SYNTAX} for each house. */
  public static List<HouseSignIn> parse(
      List<String> options,
      List<IdentityProvider> providers,
      List<String> peers,
      @Nullable Mailer mailer)
      throws IOException {
    Map<String, HouseSignIn> byHouse = new HashMap<>();
    for (String option : options) {
      List<String> parts = List.of(option.split(",", -1));
      String house = parts.getFirst();
      if (house.isEmpty() || byHouse.containsKey(house)) {
        throw new IllegalArgumentException("expected " + SYNTAX + ", once for each house");
      }
      Map<String, String> settings = settings(parts.subList(1, parts.size()));
      Method method =
          settings.containsKey("provider")
              ? byProvider(house, settings, providers)
              : byEmail(settings, mailer);
      byHouse.put(house, new HouseSignIn(house, origins(settings.get("url"), peers), method));
    }
    return List.copyOf(byHouse.values());
  }

  private static Map<String, String> settings(List<String> parts) {
    Map<String, String> settings = new HashMap<>();
    for (String part : parts) {
      String[] sides = part.split("=", 2);
      if (sides.length < 2
          || !SETTINGS.contains(sides[0])
          || settings.put(sides[0], sides[1]) != null) {
        throw new IllegalArgumentException("the settings, each given once, are " + SETTINGS);
      }
    }
    return settings;
  }

  private static List<String> origins(@Nullable String url, List<String> peers) {
    List<String> origins =
        Stream.concat(Stream.ofNullable(url), peers.stream())
            .map(each -> each.replaceFirst("/$", ""))
            .toList();
    if (origins.isEmpty() || !origins.stream().allMatch(it -> it.matches("https?://[^/@?#\\s]+"))) {
      throw new IllegalArgumentException(
          "url= or --peer must give the address of the pages, such as https://bid.example.com");
    }
    return origins;
  }

  private static Method byProvider(
      String house, Map<String, String> settings, List<IdentityProvider> providers)
      throws IOException {
    String issuer = settings.getOrDefault("provider", "");
    IdentityProvider provider =
        providers.stream()
            .filter(it -> it.house().equals(house) && it.issuer().equals(issuer))
            .filter(it -> it.audienceClaim().equals("aud"))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "it needs --identity-provider %s,%s,CLIENT_ID,JWKS_URL, with no audience-claim"
                            .formatted(house, issuer)));
    IdentityProvider.requireSecure("the provider's settings", URI.create(issuer));
    if (settings.containsKey("from")) {
      throw new IllegalArgumentException("from= is for emailed links, and not for provider=");
    }
    String file = settings.get("secret-file");
    return new ByProvider(provider, file == null ? null : Files.readString(Path.of(file)).strip());
  }

  private static Method byEmail(Map<String, String> settings, @Nullable Mailer mailer) {
    String from = settings.getOrDefault("from", "");
    if (mailer == null || !Mail.isAddress(from) || settings.containsKey("secret-file")) {
      throw new IllegalArgumentException(
          "give provider=ISSUER, or for emailed links, from=ADDRESS and --mail");
    }
    return new ByEmail(mailer, from);
  }
}
