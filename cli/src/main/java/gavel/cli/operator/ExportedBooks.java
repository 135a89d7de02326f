package gavel.cli.operator;

import gavel.accounts.Bookings;
import gavel.cli.ClusterFile;
import gavel.cli.ClusterFolder;
import gavel.ledger.settlement.HandOver;
import gavel.ledger.settlement.Marks;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the accounts system knows, for a restore or a vouch.
 *
 * @param bookings oldest first
 * @param marks those of recoveries and hand-overs, which are not among the bookings
 * @param houseMarks those in the houses' exports, each with the time of its export's system
 * @param unexported the hand-overs to receivers whose bookings these lack
 * @param lastEpoch the latest from which it has heard
 * @param bundled whether they are the bundled receiver's, which can confirm that it has no more
 * @param size how many bookings and marks the cluster's receiver has
 * @param digest by which that receiver knows them for its own
 */
record ExportedBooks(
    List<Settlement> bookings,
    List<Settlement> marks,
    List<Settlement> houseMarks,
    List<HandOver> unexported,
    long lastEpoch,
    boolean bundled,
    int size,
    long digest) {
  static final String HELP =
      "What the accounts system has booked: the bundled receiver's data folder, or a file with one"
          + " webhook body a line.";

  static ExportedBooks read(Path source) throws IOException {
    List<Settlement> bookings = Bookings.read(source);
    long sequence = bookings.isEmpty() ? 0 : bookings.getLast().getSequence();
    long lastEpoch = Epoch.of(Math.max(sequence, Bookings.highestToken(source)));
    List<Settlement> marks = bookings.stream().filter(Marks::isMark).toList();
    return new ExportedBooks(
        bookings.stream().filter(booking -> !Marks.isMark(booking)).toList(),
        marks,
        List.of(),
        HandOver.among(marks),
        lastEpoch,
        Files.isDirectory(source),
        bookings.size(),
        Bookings.digest(source, bookings.size()));
  }

  /** What a restore must take: the hand-overs' marks, and then the bookings. */
  List<Settlement> toRestore() {
    return Stream.of(
            houseMarks.stream().filter(it -> HandOver.in(it).isPresent()),
            HandOver.among(marks).stream().map(HandOver::mark),
            bookings.stream())
        .flatMap(it -> it)
        .toList();
  }

  /** Where a local cluster's receiver keeps them. */
  static Path in(ClusterFolder folder) throws IOException {
    return folder.dataDir(folder.read().nodes(ClusterFile.Role.ACCOUNTS).getFirst().name());
  }
}
