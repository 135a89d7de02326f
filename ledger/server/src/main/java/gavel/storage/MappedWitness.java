package gavel.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import gavel.ledger.disk.Witness;
import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/**
 * The witness in a mapped file, beside the kernel's boot id. A file that has outlived a reboot is
 * on a disk, and may have been rolled back with the data, so its mark is forgotten. So is that of a
 * copy, which has another inode.
 */
public final class MappedWitness implements Witness {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** In a new file, in one that release 0.4.0 wrote, and on a system that has no boot id. */
  private static final UUID NO_BOOT = new UUID(0, 0);

  private static final int BATCH_ID = 0;
  private static final int BOOT_HIGH = 8;
  private static final int BOOT_LOW = 16;

  /** 0 in a new file, and in one that a release before 0.6.0 wrote. */
  private static final int INODE = 24;

  /** Likewise. */
  private static final int RAN_AT = 32;

  /** Likewise. The inode of the last start's marker. */
  private static final int START = 40;

  private static final int BYTES = 48;

  private final MappedByteBuffer words;

  public MappedWitness(Path file) throws IOException {
    this(
        file,
        Files.exists(BOOT_ID) ? UUID.fromString(Files.readAllLines(BOOT_ID).getFirst()) : NO_BOOT);
  }

  MappedWitness(Path file, UUID boot) throws IOException {
    Files.createDirectories(
        file.getParent(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      words = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    }
    var writtenIn = new UUID(words.getLong(BOOT_HIGH), words.getLong(BOOT_LOW));
    long inode = inode(file);
    boolean copied = words.getLong(INODE) != inode && words.getLong(INODE) != 0;
    if (copied || (!writtenIn.equals(boot) && !writtenIn.equals(NO_BOOT))) {
      write(NONE);
    }
    words.putLong(INODE, inode);
    words.putLong(BOOT_HIGH, boot.getMostSignificantBits());
    words.putLong(BOOT_LOW, boot.getLeastSignificantBits());
  }

  /**
   * Replaces an empty file, and notes its inode. Bytes that are put back in place then name the
   * file of an earlier start, and their mark is forgotten.
   */
  void beginStart(Path marker) throws IOException {
    long last = words.getLong(START);
    if (last != 0 && !(Files.exists(marker) && inode(marker) == last)) {
      write(NONE);
    }
    Path next = Files.write(Path.of(marker + ".next"), new byte[0]);
    // A crash before the new one is noted must not cost the mark.
    words.putLong(START, 0);
    words.putLong(START, inode(Files.move(next, marker, ATOMIC_MOVE)));
  }

  private static long inode(Path file) throws IOException {
    return (Long) Files.getAttribute(file, "unix:ino");
  }

  static Path pathFor(Path witnessDir, String key) {
    var id = UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
    return witnessDir.resolve("gavel-" + System.getProperty("user.name")).resolve(id + ".witness");
  }

  @Override
  public long read() {
    return words.getLong(BATCH_ID);
  }

  @Override
  public void write(long batchId) {
    words.putLong(BATCH_ID, batchId);
  }

  @Override
  public long ranAt() {
    return words.getLong(RAN_AT);
  }

  @Override
  public void setRanAt(long wallMillis) {
    words.putLong(RAN_AT, wallMillis);
  }
}
