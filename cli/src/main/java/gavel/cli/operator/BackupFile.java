package gavel.cli.operator;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import gavel.protocol.directory.BackupPart;
import gavel.storage.archive.Envelopes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/**
 * A backup being written. Its parts are encrypted under a random key, which is in the file twice:
 * under the cluster's secret, and under the digest. See journal/encrypting-backups.md.
 *
 * <pre>
 * magic | two slots for the key | parts      Each slot and part is a length (4) and an envelope.
 * </pre>
 */
final class BackupFile implements AutoCloseable {
  static final String MAGIC = "GAVELBK1";
  static final int SLOTS = 2;
  static final int SLOT_BYTES = 256;
  static final String KEY_NAME = "backup key";
  static final String PART_NAME = "backup part";

  private static final int KEY_BYTES = 32;

  private final FileChannel file;
  private final DataOutputStream out;
  private final String key;
  private final Envelopes envelopes;
  private BackupDigest digest = new BackupDigest();
  private BackupDigest digestAtMark = digest.copy();
  private long mark;

  BackupFile(Path path) throws IOException {
    byte[] random = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(random);
    key = HexFormat.of().formatHex(random);
    envelopes = new Envelopes(List.of(key));
    file = FileChannel.open(path, WRITE);
    out = new DataOutputStream(Channels.newOutputStream(file));
    out.writeBytes(MAGIC);
    out.write(new byte[SLOTS * SLOT_BYTES]);
  }

  void write(BackupPart part) throws IOException {
    ByteString.Output plain = ByteString.newOutput();
    part.writeDelimitedTo(digest.watching(plain));
    put(envelopes.seal(PART_NAME, plain.toByteString()));
  }

  private void put(ByteString envelope) throws IOException {
    out.writeInt(envelope.size());
    envelope.writeTo(out);
  }

  void mark() throws IOException {
    mark = file.position();
    digestAtMark = digest.copy();
  }

  /** Takes back what was written since the mark. */
  void reset() throws IOException {
    file.truncate(mark);
    digest = digestAtMark.copy();
  }

  /** Ends the file with its signed digest, and returns that. */
  BackupPart finish(String clusterSecret) throws IOException {
    BackupPart last = BackupDigest.signed(digest.last(), clusterSecret);
    write(last);
    List<String> openers = List.of(clusterSecret, BackupDigest.hex(last));
    for (int slot = 0; slot < SLOTS; slot++) {
      file.position(MAGIC.length() + (long) slot * SLOT_BYTES);
      put(new Envelopes(List.of(openers.get(slot))).seal(KEY_NAME, ByteString.copyFromUtf8(key)));
    }
    return last;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
