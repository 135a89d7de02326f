package gavel.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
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

/** The witness as one word of a mapped file, which belongs on a file system held in memory. */
public final class MappedWitness implements Witness {
  private final MappedByteBuffer word;

  public MappedWitness(Path file) throws IOException {
    Files.createDirectories(
        file.getParent(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      word = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
    }
  }

  /** Where the node that uses {@code dataDir} keeps its witness, under {@code witnessDir}. */
  public static Path pathFor(Path witnessDir, Path dataDir) {
    return pathFor(witnessDir, dataDir.toAbsolutePath().normalize().toString());
  }

  static Path pathFor(Path witnessDir, String key) {
    var id = UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
    return witnessDir.resolve("gavel-" + System.getProperty("user.name")).resolve(id + ".witness");
  }

  @Override
  public long read() {
    return word.getLong(0);
  }

  @Override
  public void write(long mark) {
    word.putLong(0, mark);
  }
}
