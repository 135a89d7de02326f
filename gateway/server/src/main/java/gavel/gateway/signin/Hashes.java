package gavel.gateway.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Values that every gateway works out alike. */
public final class Hashes {
  private Hashes() {}

  /** The SHA-256, in hex, of texts that hold no zero character. */
  public static String of(String... parts) {
    try {
      byte[] joined = String.join("\0", parts).getBytes(UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(joined));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
