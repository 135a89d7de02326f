package gavel.ports;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;

/**
 * A pack's id is its number in its shard, and then a digest of its bytes. So a copy from any
 * replica, archive or history can be checked and used.
 */
public final class PackIds {
  public static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  private static final int DIGEST_BYTES = 16;

  private PackIds() {}

  public static ByteString of(long number, byte[] pack) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(pack);
      var id = ByteBuffer.allocate(Long.BYTES + DIGEST_BYTES);
      return ByteString.copyFrom(id.putLong(number).put(digest, 0, DIGEST_BYTES).array());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  public static long number(ByteString id) {
    return id.asReadOnlyByteBuffer().getLong();
  }

  /** Sorts just before the ids with that number. */
  public static ByteString before(long number) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  public static boolean matches(ByteString id, byte[] pack) {
    return id.size() >= Long.BYTES && id.equals(of(number(id), pack));
  }
}
