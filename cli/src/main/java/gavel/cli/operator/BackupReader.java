package gavel.cli.operator;

import com.google.protobuf.InvalidProtocolBufferException;
import gavel.cli.CommandFailure;
import gavel.protocol.directory.BackupPart;
import gavel.protocol.directory.Fact;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Reads a backup, and refuses one that is damaged or may have been altered. */
final class BackupReader {
  /** {@code signed} is whether one of the given cluster secrets signed it. */
  record Contents(
      Instant takenAt, List<Fact> facts, int photographs, BackupPart digest, boolean signed) {}

  interface Visitor {
    void visit(BackupPart part) throws IOException;
  }

  private final Path file;
  private final TargetCluster target;
  private final @Nullable String expectedDigest;

  BackupReader(Path file, TargetCluster target, @Nullable String expectedDigest) {
    this.file = file;
    this.target = target;
    this.expectedDigest = expectedDigest;
  }

  /** Visits every part, and only then knows whether the file is whole and unaltered. */
  Contents read(Visitor visitor) throws IOException {
    int photographs = 0;
    List<Fact> facts = new ArrayList<>();
    var content = new BackupDigest();
    try (InputStream in = content.watching(open())) {
      BackupPart first = BackupPart.parseDelimitedFrom(in);
      int format = first == null ? 0 : first.getHeader().getFormat();
      if (first == null || format < 1 || format > BackupCommand.FORMAT) {
        throw new CommandFailure(file + " is not a backup that this version can read");
      }
      BackupPart last = content.last();
      boolean complete = false;
      BackupPart part;
      while ((part = BackupPart.parseDelimitedFrom(in)) != null && !part.hasDigest()) {
        last = content.last();
        visitor.visit(part);
        photographs += part.hasPhotograph() ? 1 : 0;
        facts.addAll(part.getFacts().getFactsList());
        complete = part.hasFacts() && !part.getFacts().getMore();
      }
      // Format 1 had no digest. Reading to the end has gzip check its own sum.
      if (part == null
          ? format > 1
          : !part.getDigest().equals(last.getDigest()) || in.read() >= 0) {
        throw new ZipException("its content is not what was backed up");
      }
      if (!complete || facts.isEmpty()) {
        throw new EOFException();
      }
      BackupPart end = part == null ? last : part;
      boolean signed = isSigned(end);
      requireUnaltered(end, signed);
      return new Contents(
          Instant.ofEpochMilli(first.getHeader().getTakenAt()), facts, photographs, last, signed);
    } catch (ZipException | EOFException | InvalidProtocolBufferException e) {
      throw damaged(e);
    }
  }

  /** Its parts, with nothing to show that they are all there and unaltered. */
  InputStream open() throws IOException {
    List<String> openers = new ArrayList<>(clusterSecrets());
    if (expectedDigest != null && !expectedDigest.isEmpty()) {
      openers.add(expectedDigest.toLowerCase(Locale.ROOT));
    }
    return BackupInput.open(file, openers);
  }

  private List<String> clusterSecrets() throws IOException {
    return target.hasSecrets() ? target.secrets().cluster() : List.of();
  }

  private boolean isSigned(BackupPart last) throws IOException {
    return clusterSecrets().stream().anyMatch(it -> BackupDigest.signed(last, it).equals(last));
  }

  /** Whoever can write the file can also renew its digest, or make it look like an old one. */
  private void requireUnaltered(BackupPart last, boolean signed) {
    String found = BackupDigest.hex(last);
    if (expectedDigest != null) {
      if (!expectedDigest.equalsIgnoreCase(found)) {
        throw new CommandFailure(file + " does not have that digest; nothing was restored");
      }
      return;
    }
    if (!signed) {
      throw new CommandFailure(
          ("%s may have been altered, since %s. If 'gavel backup' printed this digest for it, or"
                  + " nobody else can have written it, give --digest %s")
              .formatted(
                  file,
                  last.getSignature().isEmpty()
                      ? "it has no signature, as before 0.6.0"
                      : "no cluster secret in --secrets has signed it",
                  found));
    }
  }

  CommandFailure damaged(Exception cause) {
    return new CommandFailure(
        "%s is damaged or is not a backup (%s); nothing was restored".formatted(file, cause),
        cause);
  }
}
