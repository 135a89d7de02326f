package gavel.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Signs Gavel's own tokens with HS256, and knows them again without parsing a header or making a
 * key, as a returning crowd would have it do for each page. For any thread.
 */
final class OwnKeys {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int LEAST_BYTES = 32;
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();
  private static final String HEADER = encode("{\"alg\":\"HS256\"}") + ".";

  private final ThreadLocal<List<Mac>> macs;

  /** The first secret signs and any of them verifies. */
  OwnKeys(List<String> secrets) {
    List<byte[]> keys = secrets.stream().map(secret -> secret.getBytes(UTF_8)).toList();
    if (keys.stream().anyMatch(key -> key.length < LEAST_BYTES)) {
      throw new IllegalArgumentException("a token secret needs at least " + LEAST_BYTES + " bytes");
    }
    macs = ThreadLocal.withInitial(() -> keys.stream().map(OwnKeys::mac).toList());
  }

  /** A token with these claims, which are JSON. */
  String sign(String claims) {
    String signed = HEADER + encode(claims);
    return signed + "." + new String(signature(macs.get().getFirst(), signed), UTF_8);
  }

  /** Whether the token ends in a signature of all the rest, in its only spelling. */
  boolean hasSigned(String token) {
    int dot = token.lastIndexOf('.');
    byte[] given = token.substring(dot + 1).getBytes(UTF_8);
    String signed = token.substring(0, Math.max(0, dot));
    for (Mac mac : macs.get()) {
      if (MessageDigest.isEqual(signature(mac, signed), given)) {
        return true;
      }
    }
    return false;
  }

  /** The claims as JSON, if {@link #sign} made the token. */
  @Nullable String claimsOf(String token) {
    int dot = token.lastIndexOf('.');
    return dot > HEADER.length() && token.startsWith(HEADER) && hasSigned(token)
        ? decode(token.substring(HEADER.length(), dot))
        : null;
  }

  private static byte[] signature(Mac mac, String signed) {
    return BASE64.encode(mac.doFinal(signed.getBytes(UTF_8)));
  }

  private static String encode(String text) {
    return BASE64.encodeToString(text.getBytes(UTF_8));
  }

  private static @Nullable String decode(String base64) {
    try {
      return new String(Base64.getUrlDecoder().decode(base64), UTF_8);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static Mac mac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC", e);
    }
  }
}
