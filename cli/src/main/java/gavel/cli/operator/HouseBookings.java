package gavel.cli.operator;

import gavel.ledger.settlement.HandOver;
import gavel.ledger.settlement.Marks;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** What the houses that have an accounts system of their own have booked. */
final class HouseBookings {
  record Source(String house, Path path) {}

  static final class SourceParser implements ITypeConverter<Source> {
    @Override
    public Source convert(String value) {
      String[] parts = value.split("=", 2);
      if (parts.length < 2) {
        throw new TypeConversionException("'" + value + "' is not HOUSE=PATH");
      }
      return new Source(parts[0], Path.of(parts[1]));
    }
  }

  @Option(
      names = "--house-bookings",
      paramLabel = "HOUSE=PATH",
      converter = SourceParser.class,
      description =
          "As --bookings, for a house's own accounts system. Give it for each system that any house has had.")
  List<Source> sources = new ArrayList<>();

  /** The cluster's books, and of each house's those bookings and marks that are its own. */
  ExportedBooks readWith(Path clusters) throws IOException {
    ExportedBooks all = ExportedBooks.read(clusters);
    for (Source source : sources) {
      ExportedBooks own = ExportedBooks.read(source.path);
      List<Settlement> marks =
          own.marks().stream().filter(it -> Marks.isFor(source.house, it)).toList();
      List<HandOver> shown = HandOver.among(marks);
      all =
          new ExportedBooks(
              joined(all.bookings(), own.bookings(), it -> it.getHouse().equals(source.house)),
              joined(all.marks(), marks, _ -> true),
              all.unexported().stream().filter(it -> !shown.contains(it)).toList(),
              Math.max(all.lastEpoch(), own.lastEpoch()),
              all.bundled(),
              all.size(),
              all.digest());
    }
    return all;
  }

  /** Whether all are live folders of the bundled receiver, which may be read again for marks. */
  boolean areFolders() {
    return !sources.isEmpty() && sources.stream().allMatch(it -> Files.isDirectory(it.path));
  }

  private static List<Settlement> joined(
      List<Settlement> first, List<Settlement> more, Predicate<Settlement> wanted) {
    return Stream.concat(first.stream(), more.stream().filter(wanted))
        .distinct()
        .sorted(Comparator.comparingLong(Settlement::getSequence))
        .toList();
  }
}
