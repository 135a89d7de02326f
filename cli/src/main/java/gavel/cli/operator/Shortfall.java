package gavel.cli.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import gavel.cli.CommandFailure;
import gavel.ledger.settlement.HandOver;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;

/** Refuses bookings that lack what the ledgers know was booked, since they may lack more. */
final class Shortfall {
  @Option(
      names = "--incomplete-bookings",
      description =
          "Go on although the bookings lack settled lots, or the receiver cannot confirm them. Any lot that they lack can be sold again.")
  boolean accepted;

  /** What the receiver must confirm to be all, if it is to be asked. */
  Optional<BooksGiven> toConfirm(ExportedBooks books) {
    var given =
        BooksGiven.newBuilder()
            .setId(new SecureRandom().nextLong(1, Long.MAX_VALUE))
            .setAt(Instant.now().toEpochMilli())
            .setBookings(books.size())
            .setDigest(books.digest())
            .setByMark(!books.bundled());
    return accepted ? Optional.empty() : Optional.of(given.build());
  }

  /** The ledgers may know nothing of a house's receiver, but the cluster's books name each one. */
  void checkHouses(ExportedBooks books) {
    if (!books.unexported().isEmpty() && !accepted) {
      throw new CommandFailure(
          ("the bookings lack what houses' own accounts systems have booked. Give %s. If there is no"
                  + " such export, give --incomplete-bookings")
              .formatted(
                  books.unexported().stream()
                      .map(Shortfall::optionFor)
                      .collect(joining(", and "))));
    }
  }

  private static String optionFor(HandOver to) {
    return "--house-bookings %s=PATH from the one that has the mark %s"
        .formatted(to.house(), to.mark().getId());
  }

  /** {@code settledLots} has, by sale, how many lots are known to have been booked. */
  void check(List<Settlement> bookings, Map<String, Long> settledLots) {
    Map<String, Set<String>> booked =
        bookings.stream()
            .collect(groupingBy(Settlement::getSale, mapping(Settlement::getLot, toSet())));
    settledLots.forEach(
        (sale, settled) -> {
          int found = booked.getOrDefault(sale, Set.of()).size();
          if (found < settled && !accepted) {
            throw new CommandFailure(
                ("the bookings are incomplete: they have %d lots of sale %s, of which %d were"
                        + " settled. Give whole ones, or if there are none, --incomplete-bookings")
                    .formatted(found, sale, settled));
          }
        });
  }
}
