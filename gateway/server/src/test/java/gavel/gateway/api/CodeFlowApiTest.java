package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.util.URLUtils;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.sun.net.httpserver.HttpServer;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.config.HouseSignIn;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a sound provider never does. The pages' tests sign in at a real one. */
class CodeFlowApiTest extends ApiFixture {
  private static final String FLOW = "/v1/houses/h/sign-ins/";
  private static final String DEVICE = "d".repeat(32);

  private final Map<String, String> answers = new ConcurrentHashMap<>();
  private final Map<String, String> heard = new ConcurrentHashMap<>();
  private HttpServer provider;
  private String issuer;

  @BeforeEach
  void startProvider() throws IOException {
    provider = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          heard.put(path, new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          String body = answers.getOrDefault(path, "{'error':'server_error'}").replace('\'', '"');
          exchange.getResponseHeaders().set("Content-Type", "application/json");
          exchange.sendResponseHeaders(body.contains("\"error\"") ? 400 : 200, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    provider.start();
    issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    publish(issuer + "/auth");
    signIns = parse("h,url=https://bid.example,provider=" + issuer);
    gateway = gateway(false);
  }

  @AfterEach
  void stop() {
    provider.stop(0);
  }

  private List<HouseSignIn> parse(String option) throws IOException {
    var trusted = IdentityProvider.parse("h," + issuer + ",gavel," + issuer);
    return HouseSignIn.parse(List.of(option), List.of(trusted), List.of(), null);
  }

  private void publish(String page) {
    answers.put(
        "/.well-known/openid-configuration",
        """
        {'issuer':'URL','authorization_endpoint':'%s','token_endpoint':'URL/token',
         'userinfo_endpoint':'URL/me','jwks_uri':'URL','subject_types_supported':['public']}
        """
            .formatted(page)
            .replace("URL", issuer));
  }

  private Reply begin(String origin) {
    return post(FLOW + "begin", NOBODY, "{'origin':'%s','device':'%s'}".formatted(origin, DEVICE));
  }

  private AuthenticationRequest begin() throws Exception {
    String url = begin("https://bid.example").is(200).json().get("url").asString();
    assertThat(url).doesNotContain(DEVICE);
    return AuthenticationRequest.parse(URI.create(url));
  }

  private Reply finish(AuthenticationRequest begun, String device) {
    String body =
        "{'origin':'https://bid.example','device':'%s','state':'%s','code':'c'}"
            .formatted(device, begun.getState());
    return post(FLOW + "finish", NOBODY, body);
  }

  private void issue(String audience, Object nonce) {
    long now = Instant.now().getEpochSecond();
    String claims =
        "{'iss':'%s','aud':'%s','sub':'ada','nonce':'%s','iat':%d,'exp':%d}"
            .formatted(issuer, audience, nonce, now, now + 300);
    String token = part("{'alg':'RS256'}") + "." + part(claims) + "." + part("unchecked here");
    answers.put("/token", "{'access_token':'a','token_type':'Bearer','id_token':'" + token + "'}");
  }

  private static Base64URL part(String json) {
    return Base64URL.encode(json.replace('\'', '"'));
  }

  @Test
  void anotherGatewayFinishesWithTheVerifierAndTheExactRedirect() throws Exception {
    AuthenticationRequest begun = begin();
    assertThat(begun.getRedirectionURI()).hasToString("https://bid.example/houses/h/signed-in");
    issue("gavel", begun.getNonce());
    answers.put("/me", "{'sub':'ada','name':'Ada'}");
    gateway = gateway(false);
    String token = finish(begun, DEVICE).is(200, "name=Ada").json().get("token").asString();

    Map<String, List<String>> sent = URLUtils.parseParameters(heard.get("/token"));
    var verifier = new CodeVerifier(sent.getOrDefault("code_verifier", List.of()).getFirst());
    assertThat(CodeChallenge.compute(CodeChallengeMethod.S256, verifier))
        .isEqualTo(begun.getCodeChallenge());
    assertThat(begun.toQueryString()).doesNotContain(verifier.getValue());
    assertThat(sent.get("redirect_uri")).containsExactly(begun.getRedirectionURI().toString());
    post("/v1/sessions", token, "{}").is(401);
  }

  @Test
  void anotherBrowsersCodeIsNotEvenExchanged() throws Exception {
    finish(begin(), "e".repeat(32)).refuses(401, "sign_in_failed", "this tab");
    assertThat(heard).doesNotContainKey("/token");
  }

  @Test
  void aTokenForAnotherAttemptOrClientOrASpentCodeIsRefused() throws Exception {
    AuthenticationRequest begun = begin();
    issue("gavel", "other");
    finish(begun, DEVICE).is(401, "code=sign_in_failed");
    issue("shop", begun.getNonce());
    finish(begun, DEVICE).is(401, "code=sign_in_failed");
    answers.put("/token", "{'error':'invalid_grant'}");
    finish(begun, DEVICE).refuses(401, "sign_in_failed", "has been used");
    answers.put("/token", "{'error':'invalid_client'}");
    finish(begun, DEVICE).is(503, "code=provider_unavailable");
  }

  @Test
  void anotherPersonsDetailsOrNoneStillSignIn() throws Exception {
    AuthenticationRequest begun = begin();
    issue("gavel", begun.getNonce());
    finish(begun, DEVICE).is(200, "name=");
    answers.put("/me", "{'sub':'eve','name':'Eve'}");
    finish(begun, DEVICE).is(200, "name=");
  }

  @Test
  void anEncryptedTokenIsTheProvidersFault() throws Exception {
    AuthenticationRequest begun = begin();
    String token = part("{'alg':'RSA-OAEP-256','enc':'A128GCM'}") + ".AAAA.AAAA.AAAA.AAAA";
    answers.put("/token", "{'access_token':'a','token_type':'Bearer','id_token':'" + token + "'}");
    finish(begun, DEVICE).is(503, "code=provider_unavailable");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aProviderWhoseAnswerNeverEndsIsHungUpOn() throws Exception {
    AuthenticationRequest begun = begin();
    var hungUp = new CountDownLatch(1);
    provider.createContext(
        "/token",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          try (var body = exchange.getResponseBody()) {
            while (true) {
              body.write(' ');
              body.flush();
              LockSupport.parkNanos(100_000_000);
            }
          } finally {
            hungUp.countDown();
          }
        });
    finish(begun, DEVICE).is(503, "code=provider_unavailable");
    hungUp.await();
  }

  @Test
  void aBrowserIsSentOnlyFromOurPagesAndOnlyToASecureOne() {
    assertThat(heard).as("calls before anyone signs in").isEmpty();
    begin("https://bid.example.evil.example").is(400);
    publish("javascript:alert(1)");
    begin("https://bid.example").is(503, "code=provider_unavailable");
  }

  @Test
  void anOptionThatCannotWorkSaysWhatItLacks() {
    Map.of(
            "h,provider=" + issuer,
            "url= or --peer",
            "h,url=https://bid.example/path,provider=" + issuer,
            "url= or --peer",
            "other,url=https://bid.example,provider=" + issuer,
            "--identity-provider other,",
            "h,url=https://bid.example,from=a@b",
            "--mail",
            "h,staff=yes",
            "the settings")
        .forEach(
            (option, words) -> assertThatThrownBy(() -> parse(option)).hasMessageContaining(words));
  }
}
