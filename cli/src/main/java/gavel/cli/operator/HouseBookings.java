package gavel.cli.operator;

import gavel.ledger.settlement.HandOver;
import gavel.ledger.settlement.Marks;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    ExportedBooks first = ExportedBooks.read(clusters);
    Map<Settlement, Long> bookings = new LinkedHashMap<>();
    List<Settlement> marks = new ArrayList<>();
    List<Settlement> houseMarks = new ArrayList<>();
    List<HandOver> newest = new ArrayList<>();
    long lastEpoch = first.lastEpoch();
    for (Source source : sources) {
      ExportedBooks own = ExportedBooks.read(source.path);
      List<Settlement> its =
          own.marks().stream().filter(it -> Marks.isFor(source.house, it)).toList();
      // A system is known by its newest hand-over.
      Optional<HandOver> system = HandOver.among(its).reversed().stream().findFirst();
      system.ifPresent(newest::add);
      long givenAt = system.map(HandOver::givenAt).orElse(0L);
      own.bookings().stream()
          .filter(it -> it.getHouse().equals(source.house))
          .forEach(it -> bookings.merge(it, givenAt, Math::max));
      marks.addAll(its);
      its.forEach(it -> houseMarks.add(it.toBuilder().setAddressGivenAt(givenAt).build()));
      lastEpoch = Math.max(lastEpoch, own.lastEpoch());
    }
    List<HandOver> shown = HandOver.among(marks);
    List<HandOver> superseded = shown.stream().filter(it -> !newest.contains(it)).toList();
    return new ExportedBooks(
        withReceivers(first.bookings(), bookings),
        oldestFirst(
            Stream.concat(first.marks().stream(), marks.stream())
                .distinct()
                .filter(it -> HandOver.in(it).filter(superseded::contains).isEmpty())),
        houseMarks,
        first.unexported().stream().filter(it -> !shown.contains(it)).toList(),
        lastEpoch,
        first.bundled(),
        first.size(),
        first.digest());
  }

  /** Whether any must be exported again. */
  boolean needMarks(BooksGiven recovery) {
    return sources.stream().anyMatch(it -> !recovery.getIncompleteHousesList().contains(it.house));
  }

  /** Whether all are live folders of the bundled receiver, which may be read again for marks. */
  boolean areFolders() {
    return !sources.isEmpty() && sources.stream().allMatch(it -> Files.isDirectory(it.path));
  }

  /**
   * Each says which receiver booked it, unless both did. Those are taken out of {@code houses},
   * which has the time of the address of each.
   */
  static List<Settlement> withReceivers(List<Settlement> clusters, Map<Settlement, Long> houses) {
    List<Settlement> all = new ArrayList<>();
    for (Settlement each : clusters) {
      all.add(
          houses.remove(each) != null ? each : each.toBuilder().setBookedByHouse(false).build());
    }
    houses.forEach(
        (each, givenAt) ->
            all.add(each.toBuilder().setBookedByHouse(true).setAddressGivenAt(givenAt).build()));
    return oldestFirst(all.stream());
  }

  private static List<Settlement> oldestFirst(Stream<Settlement> bookings) {
    return bookings.sorted(Comparator.comparingLong(Settlement::getSequence)).toList();
  }
}
