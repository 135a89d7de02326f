package gavel.accounts;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;

/** SQLite takes a damaged frame of its log for the end, and so drops later commits in silence. */
final class WriteAheadLog {
  // Sizes and offsets in bytes, from SQLite's file format.
  private static final int HEADER = 32;
  private static final int SALTS = 16;
  private static final int FRAME_HEADER = 24;
  private static final int FRAME_COMMIT = 4;
  private static final int FRAME_SALTS = 8;

  private WriteAheadLog() {}

  /** A crash can tear the last commit, which nobody was told of. It cannot tear an earlier one. */
  static boolean hidesCommits(Path file, SqliteDatabase database) throws IOException, SQLException {
    ByteBuffer log = read(file);
    if (log.limit() < HEADER) {
      return false;
    }
    long frameBytes =
        FRAME_HEADER + database.rows("PRAGMA page_size", row -> row.getLong(1)).getFirst();
    long accepted = database.rows("PRAGMA wal_checkpoint(NOOP)", row -> row.getLong(2)).getFirst();
    int commits = 0;
    for (long at = HEADER + Math.max(0, accepted) * frameBytes;
        at + frameBytes <= log.limit();
        at += frameBytes) {
      int frame = (int) at;
      // Frames from the log's earlier rounds have other salts. Damage may have changed one.
      boolean current =
          log.getInt(frame + FRAME_SALTS) == log.getInt(SALTS)
              || log.getInt(frame + FRAME_SALTS + Integer.BYTES)
                  == log.getInt(SALTS + Integer.BYTES);
      commits += current && log.getInt(frame + FRAME_COMMIT) != 0 ? 1 : 0;
    }
    // A receiver that is running may have begun another round meanwhile.
    return commits > 1 && log.equals(read(file));
  }

  private static ByteBuffer read(Path file) throws IOException {
    return ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
  }
}
