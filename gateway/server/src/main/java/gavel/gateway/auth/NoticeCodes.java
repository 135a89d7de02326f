package gavel.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What the link in a notice holds. It lets its reader stop or resume notices, and nothing else. */
public final class NoticeCodes {
  private static final String HMAC = "HmacSHA256";
  private static final int BYTES = 16;

  private NoticeCodes() {}

  /** No token has a zero character, so this is never a token's signature. */
  public static String of(String secret, String house, String bidder) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), HMAC));
      byte[] signed = mac.doFinal(String.join("\0", "notices", house, bidder).getBytes(UTF_8));
      return HexFormat.of().formatHex(signed, 0, BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HMAC is unavailable", e);
    }
  }

  public static boolean isGood(String code, List<String> secrets, String house, String bidder) {
    return secrets.stream()
        .map(secret -> of(secret, house, bidder).getBytes(UTF_8))
        .anyMatch(good -> MessageDigest.isEqual(good, code.getBytes(UTF_8)));
  }
}
