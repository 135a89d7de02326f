package gavel.cli.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gavel.cli.CommandFailure;
import gavel.ports.ObjectStore.DamagedException;
import gavel.storage.archive.Envelopes;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** A {@link BackupFile} decrypted: its parts, each after its length. */
public final class BackupInput extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;

  /** More than any message from a ledger, so that a damaged length cannot fill the heap. */
  private static final int LARGEST_ENVELOPE = 64 << 20;

  private final InputStream file;
  private final Envelopes envelopes;
  private InputStream part = InputStream.nullInputStream();

  private BackupInput(InputStream file, String key) {
    this.file = file;
    envelopes = new Envelopes(List.of(key));
  }

  /**
   * Damage shows as a {@link ZipException} or an early end, as in the plain gzip of 0.7.0 and
   * earlier, which this opens too.
   *
   * @param openers cluster secrets and digests, of which one must be the file's
   */
  public static InputStream open(Path path, List<String> openers) throws IOException {
    var file = new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES);
    try {
      file.mark(BackupFile.MAGIC.length());
      if (new String(file.readNBytes(BackupFile.MAGIC.length()), US_ASCII)
          .equals(BackupFile.MAGIC)) {
        byte[] slots = new byte[BackupFile.SLOTS * BackupFile.SLOT_BYTES];
        new DataInputStream(file).readFully(slots);
        return new BackupInput(file, key(path, slots, new Envelopes(openers)));
      }
      file.reset();
      return new BufferedInputStream(new GZIPInputStream(file, BUFFER_BYTES));
    } catch (IOException | CommandFailure e) {
      file.close();
      throw e;
    }
  }

  private static String key(Path path, byte[] slots, Envelopes openers) {
    for (int at = 0; at < slots.length; at += BackupFile.SLOT_BYTES) {
      try {
        byte[] envelope = envelope(new ByteArrayInputStream(slots, at, BackupFile.SLOT_BYTES));
        return openers.open(BackupFile.KEY_NAME, envelope).toStringUtf8();
      } catch (IOException _) {
        // The other slot may open.
      }
    }
    throw new CommandFailure(
        path
            + " is encrypted, and nothing given opens it. Give --secrets with the 'cluster' secret"
            + " of its time, or find the digest that 'gavel backup' printed and give that digest"
            + " as --digest");
  }

  /** It is empty at the end. */
  private static byte[] envelope(InputStream in) throws IOException {
    byte[] prefix = in.readNBytes(Integer.BYTES);
    if (prefix.length == 0) {
      return prefix;
    }
    int length = prefix.length < Integer.BYTES ? 0 : ByteBuffer.wrap(prefix).getInt();
    if (length <= 0 || length > LARGEST_ENVELOPE) {
      throw new ZipException("a part has an impossible length");
    }
    byte[] envelope = in.readNBytes(length);
    if (envelope.length < length) {
      throw new ZipException("it is cut short");
    }
    return envelope;
  }

  /** The one that is being read, which is spent only at the file's end. */
  private InputStream part() throws IOException {
    if (part.available() == 0) {
      byte[] envelope = envelope(file);
      try {
        if (envelope.length > 0) {
          part = envelopes.open(BackupFile.PART_NAME, envelope).newInput();
        }
      } catch (DamagedException _) {
        throw new ZipException("its content is not what was backed up");
      }
    }
    return part;
  }

  @Override
  public int read() throws IOException {
    return part().read();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    return length == 0 ? 0 : part().read(into, offset, length);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
