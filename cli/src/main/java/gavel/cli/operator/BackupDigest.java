package gavel.cli.operator;

import com.google.protobuf.ByteString;
import gavel.protocol.directory.BackupPart;
import gavel.transport.Derivation;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The SHA-256 of a backup's parts, with which the file ends. Packing it again does not renew it.
 */
final class BackupDigest {
  private static final int SIGNATURE_BYTES = 32;

  private final MessageDigest sha256;

  BackupDigest() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private BackupDigest(MessageDigest sha256) {
    this.sha256 = sha256;
  }

  /** One that goes on separately from here. */
  BackupDigest copy() {
    try {
      return new BackupDigest((MessageDigest) sha256.clone());
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the JDK's SHA-256 can be copied", e);
    }
  }

  /** Takes in whatever is written through it. */
  OutputStream watching(OutputStream out) {
    return new DigestOutputStream(out, sha256);
  }

  /** Takes in whatever is read through it. */
  InputStream watching(InputStream in) {
    return new DigestInputStream(in, sha256);
  }

  /** The part that ends a file after all that has passed so far. */
  BackupPart last() {
    byte[] digest = copy().sha256.digest();
    return BackupPart.newBuilder().setDigest(ByteString.copyFrom(digest)).build();
  }

  static BackupPart signed(BackupPart last, String clusterSecret) {
    byte[] signature = Derivation.of(clusterSecret, "gavel backup " + hex(last), SIGNATURE_BYTES);
    return last.toBuilder().setSignature(ByteString.copyFrom(signature)).build();
  }

  /** For the operator to keep apart from the file, which it opens and proves without the secret. */
  static String describe(BackupPart last) {
    return "Digest: " + hex(last);
  }

  static String hex(BackupPart last) {
    return HexFormat.of().formatHex(last.getDigest().toByteArray());
  }
}
