package gavel.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.ports.ObjectStore.DamagedException;
import gavel.transport.Derivation;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Compresses each object with Zstandard, and encrypts it with AES-GCM under a key of its own. The
 * tag covers the name too, so no object passes for another.
 *
 * <pre>
 * format (1 byte) | which secret (4) | salt (16) | ciphertext | tag (16)
 * </pre>
 */
public final class Envelopes {
  private static final byte FORMAT = 1;
  private static final int SALT_BYTES = 16;
  private static final int HEADER_BYTES = 1 + Integer.BYTES + SALT_BYTES;
  private static final int TAG_BITS = 128;
  private static final int KEY_BYTES = 32;

  /** The fastest of the ordinary levels. */
  private static final int LEVEL = 1;

  /** No key is used twice, so the nonce need not vary. */
  private static final GCMParameterSpec NONCE = new GCMParameterSpec(TAG_BITS, new byte[12]);

  private final Map<Integer, String> secrets = new LinkedHashMap<>();
  private final SecureRandom random = new SecureRandom();

  /** The first secret is used, and all are accepted. */
  public Envelopes(List<String> secrets) {
    for (String secret : secrets) {
      byte[] tag = Derivation.of(secret, "archive secret", Integer.BYTES);
      this.secrets.putIfAbsent(ByteBuffer.wrap(tag).getInt(), secret);
    }
  }

  /** The bytes to store under that name. */
  public ByteString seal(String name, ByteString content) {
    var secret = secrets.entrySet().iterator().next();
    byte[] salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    byte[] packed = Zstd.compress(content.toByteArray(), LEVEL);
    byte[] sealed = new byte[HEADER_BYTES + packed.length + TAG_BITS / Byte.SIZE];
    ByteBuffer.wrap(sealed).put(FORMAT).putInt(secret.getKey()).put(salt);
    try {
      cipher(Cipher.ENCRYPT_MODE, secret.getValue(), salt, name)
          .doFinal(packed, 0, packed.length, sealed, HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM is unavailable", e);
    }
    return UnsafeByteOperations.unsafeWrap(sealed);
  }

  /** The content that was sealed under that name, with one of these secrets. */
  public ByteString open(String name, byte[] sealed) throws DamagedException {
    if (sealed.length < HEADER_BYTES + TAG_BITS / Byte.SIZE || sealed[0] != FORMAT) {
      throw new DamagedException(name + " is damaged, or is from a later version");
    }
    String secret = secrets.get(ByteBuffer.wrap(sealed).getInt(1));
    if (secret == null) {
      throw new DamagedException(
          name + " is damaged, or was written under an 'archive' secret that the file lacks");
    }
    byte[] salt = Arrays.copyOfRange(sealed, HEADER_BYTES - SALT_BYTES, HEADER_BYTES);
    try {
      byte[] packed =
          cipher(Cipher.DECRYPT_MODE, secret, salt, name)
              .doFinal(sealed, HEADER_BYTES, sealed.length - HEADER_BYTES);
      int size = Math.toIntExact(Zstd.getFrameContentSize(packed));
      return UnsafeByteOperations.unsafeWrap(Zstd.decompress(packed, size));
    } catch (AEADBadTagException _) {
      throw new DamagedException(name + " is damaged");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM is unavailable", e);
    }
  }

  private static Cipher cipher(int mode, String secret, byte[] salt, String name)
      throws GeneralSecurityException {
    byte[] key =
        Derivation.of(secret, "archive object " + HexFormat.of().formatHex(salt), KEY_BYTES);
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"), NONCE);
    cipher.updateAAD(name.getBytes(UTF_8));
    return cipher;
  }
}
