package gavel.cli.operator;

import static java.nio.file.StandardOpenOption.WRITE;

import gavel.protocol.directory.BackupPart;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** A backup being written. Each mark begins a gzip member, so the file can be cut back to it. */
final class BackupFile implements AutoCloseable {
  private final FileChannel file;
  private BackupDigest digest = new BackupDigest();
  private BackupDigest digestAtMark = digest.copy();
  private long mark;
  private Member member;

  BackupFile(Path path) throws IOException {
    file = FileChannel.open(path, WRITE);
    member = new Member(file);
  }

  void write(BackupPart part) throws IOException {
    part.writeDelimitedTo(digest.watching(member));
  }

  void mark() throws IOException {
    member.end();
    mark = file.position();
    digestAtMark = digest.copy();
    member = new Member(file);
  }

  /** Takes back what was written since the mark. */
  void reset() throws IOException {
    member.end();
    file.truncate(mark);
    digest = digestAtMark.copy();
    member = new Member(file);
  }

  /** Ends the file with its signed digest, and returns that. */
  BackupPart finish(String clusterSecret) throws IOException {
    BackupPart last = BackupDigest.signed(digest.last(), clusterSecret);
    last.writeDelimitedTo(member);
    member.end();
    return last;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static final class Member extends GZIPOutputStream {
    Member(FileChannel file) throws IOException {
      super(Channels.newOutputStream(file), 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }

    /** Leaves the file open. */
    void end() throws IOException {
      finish();
      def.end();
    }
  }
}
