package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.gateway.json.Problem;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.spec.SecretKeySpec;

/**
 * A place in a house's list of sales or revocations. It is a revision of the directory, which
 * counts every house's sales, so callers get it sealed with a token secret.
 */
final class DirectoryCursor {
  /** The least that AES Key Wrap takes. */
  private static final int PLAIN_BYTES = 16;

  private DirectoryCursor() {}

  static String seal(long revision, List<String> secrets) {
    byte[] plain = ByteBuffer.allocate(PLAIN_BYTES).putLong(revision).array();
    try {
      return HexFormat.of()
          .formatHex(cipher(Cipher.ENCRYPT_MODE, secrets.getFirst()).doFinal(plain));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has AES Key Wrap", e);
    }
  }

  static long open(String cursor, List<String> secrets) {
    for (String secret : cursor.matches("[0-9a-f]{48}") ? secrets : List.<String>of()) {
      try {
        byte[] sealed = HexFormat.of().parseHex(cursor);
        return ByteBuffer.wrap(cipher(Cipher.DECRYPT_MODE, secret).doFinal(sealed)).getLong();
      } catch (IllegalBlockSizeException _) {
        // Its integrity check failed, so another secret may have sealed it.
      } catch (GeneralSecurityException e) {
        throw new AssertionError("every JDK has AES Key Wrap", e);
      }
    }
    throw Problem.invalid("after must be the next of an earlier page");
  }

  private static Cipher cipher(int mode, String secret) throws GeneralSecurityException {
    byte[] key = MessageDigest.getInstance("SHA-256").digest(("cursor " + secret).getBytes(UTF_8));
    Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"));
    return cipher;
  }
}
