package gavel.gateway.signin;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.OAuth2Error;
import com.nimbusds.oauth2.sdk.Request;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoResponse;
import com.nimbusds.openid.connect.sdk.claims.UserInfo;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenClaimsVerifier;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.config.HouseSignIn;
import gavel.gateway.json.Problem;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * OpenID Connect's code flow with PKCE, for one house. Its calls wait for the provider, so no lane
 * may make them.
 */
public final class CodeFlow {
  private static final Logger log = LoggerFactory.getLogger(CodeFlow.class);

  private static final int TIMEOUT_MILLIS = 2_500;
  private static final int DEADLINE_MILLIS = 3 * TIMEOUT_MILLIS;
  private static final Duration SETTINGS_LIFE = Duration.ofMinutes(5);

  /** The token's dates are judged when it is used, by the cluster's clock and not this one. */
  private static final int ANY_SKEW_SECONDS = 86_400;

  /**
   * One try at signing in. Its state, nonce and verifier all follow from a secret that only the
   * browser keeps, so any gateway can finish what another began.
   */
  public record Attempt(URI redirect, String device) {
    private String derive(String purpose) {
      return Hashes.of(purpose, redirect.toString(), device);
    }
  }

  /** The provider's ID token, whose signature is checked when it is used, and what it says. */
  public record SignedIn(String idToken, String name, String email) {}

  private record Discovered(OIDCProviderMetadata settings, long at) {}

  private final Issuer issuer;
  private final ClientID client;
  private final @Nullable String secret;
  private final LongSupplier nanos;
  private volatile @Nullable Discovered discovered;

  CodeFlow(HouseSignIn.ByProvider by, LongSupplier nanos) {
    issuer = new Issuer(by.provider().issuer());
    client = new ClientID(by.provider().audience());
    secret = by.secret();
    this.nanos = nanos;
  }

  /**
   * Where to send the browser.
   *
   * @param afresh whether the provider must ask who it is, as after a sign-out on a shared device
   */
  public URI begin(Attempt attempt, boolean afresh) {
    try {
      return new AuthenticationRequest.Builder(
              ResponseType.CODE, new Scope("openid", "profile", "email"), client, attempt.redirect)
          .endpointURI(settings().getAuthorizationEndpointURI())
          .state(new State(attempt.derive("state")))
          .nonce(new Nonce(attempt.derive("nonce")))
          .codeChallenge(verifier(attempt), CodeChallengeMethod.S256)
          .prompt(afresh ? new Prompt(Prompt.Type.LOGIN) : null)
          .build()
          .toURI();
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  /** Exchanges the code with which the browser came back. */
  public SignedIn finish(Attempt attempt, String state, String code) {
    if (!state.equals(attempt.derive("state")) || code.isBlank()) {
      throw failed("it was not begun in this tab");
    }
    try {
      OIDCTokens tokens = exchange(attempt, code);
      JWTClaimsSet claims = tokens.getIDToken().getJWTClaimsSet();
      if (claims == null) {
        throw new IOException("its ID token is encrypted; turn that off for Gavel's client");
      }
      new IDTokenClaimsVerifier(
              issuer, client, new Nonce(attempt.derive("nonce")), ANY_SKEW_SECONDS)
          .verify(claims, null);
      UserInfo about = about(tokens, new UserInfo(claims));
      return new SignedIn(
          tokens.getIDTokenString(),
          Objects.requireNonNullElse(about.getName(), ""),
          Objects.requireNonNullElse(about.getEmailAddress(), ""));
    } catch (BadJWTException | ParseException e) {
      log.warn("An ID token from {} was refused: {}", issuer, e.getMessage());
      throw failed("the provider's answer was not for this attempt");
    } catch (IOException | GeneralException e) {
      throw unavailable(e);
    }
  }

  private OIDCTokens exchange(Attempt attempt, String code) throws IOException, GeneralException {
    URI endpoint = settings().getTokenEndpointURI();
    var grant =
        new AuthorizationCodeGrant(
            new AuthorizationCode(code), attempt.redirect, verifier(attempt));
    TokenRequest.Builder request =
        secret == null
            ? new TokenRequest.Builder(endpoint, client, grant)
            : new TokenRequest.Builder(
                endpoint, new ClientSecretBasic(client, new Secret(secret)), grant);
    TokenResponse response = OIDCTokenResponseParser.parse(send(request.build()));
    if (response instanceof OIDCTokenResponse good && good.getOIDCTokens().getIDToken() != null) {
      return good.getOIDCTokens();
    }
    if (response.indicatesSuccess()) {
      throw new IOException("it gave no ID token");
    }
    ErrorObject error = response.toErrorResponse().getErrorObject();
    if (OAuth2Error.INVALID_GRANT.equals(error)) {
      throw failed("it has expired, or has been used");
    }
    throw new IOException("HTTP " + error.getHTTPStatusCode() + " " + error.getCode());
  }

  /** The code is spent by now, and a person can type their own name, so a failure here is none. */
  private UserInfo about(OIDCTokens tokens, UserInfo inToken) throws IOException {
    URI endpoint = settings().getUserInfoEndpointURI();
    if (endpoint == null || (inToken.getName() != null && inToken.getEmailAddress() != null)) {
      return inToken;
    }
    try {
      var response =
          UserInfoResponse.parse(send(new UserInfoRequest(endpoint, tokens.getAccessToken())));
      UserInfo told =
          response.indicatesSuccess() ? response.toSuccessResponse().getUserInfo() : null;
      if (told != null && told.getSubject().equals(inToken.getSubject())) {
        inToken.putAll(told);
      }
    } catch (IOException | GeneralException e) {
      log.warn("Cannot read a person's details from {}: {}", endpoint, e.toString());
    }
    return inToken;
  }

  private OIDCProviderMetadata settings() throws IOException {
    Discovered known = discovered;
    if (known != null && nanos.getAsLong() - known.at < SETTINGS_LIFE.toNanos()) {
      return known.settings;
    }
    var read = inTime(() -> OIDCProviderMetadata.resolve(issuer, TIMEOUT_MILLIS, TIMEOUT_MILLIS));
    try {
      IdentityProvider.requireSecure("its sign-in page", read.getAuthorizationEndpointURI());
      IdentityProvider.requireSecure("its tokens", read.getTokenEndpointURI());
      if (read.getUserInfoEndpointURI() != null) {
        IdentityProvider.requireSecure("people's details", read.getUserInfoEndpointURI());
      }
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
    discovered = new Discovered(read, nanos.getAsLong());
    return read;
  }

  private static CodeVerifier verifier(Attempt attempt) {
    return new CodeVerifier(attempt.derive("verifier"));
  }

  private static HTTPResponse send(Request request) throws IOException {
    HTTPRequest http = request.toHTTPRequest();
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    http.setFollowRedirects(false);
    return inTime(http::send);
  }

  /**
   * The library times each read alone, so an answer that trickles would keep its thread for good.
   * Interrupting a virtual thread closes its socket.
   */
  private static <T> T inTime(Callable<T> call) throws IOException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAny(List.of(call), DEADLINE_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("it gave no whole answer in " + DEADLINE_MILLIS + " ms", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  private static Problem failed(String why) {
    return new Problem(401, "sign_in_failed", "this sign-in did not work, because " + why);
  }

  private Problem unavailable(Exception e) {
    log.warn("Cannot sign anyone in through {}: {}", issuer, e.toString());
    return new Problem(
        503, "provider_unavailable", "the auction house's sign-in service is not working just now");
  }
}
