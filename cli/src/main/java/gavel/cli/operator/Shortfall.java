package gavel.cli.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import gavel.cli.CommandFailure;
import gavel.ledger.settlement.HandOver;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.SalePlacement;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/** Refuses bookings that lack what the ledgers know was booked, since they may lack more. */
final class Shortfall {
  @Option(
      names = "--incomplete-bookings",
      description =
          "Go on although the bookings lack settled lots, or the receiver cannot confirm them. Any lot that they lack can be sold again. It does not cover houses' own receivers.")
  boolean accepted;

  @Option(
      names = "--incomplete-house-bookings",
      paramLabel = "HOUSE",
      description = "As --incomplete-bookings, for a house's own accounts systems.")
  List<String> acceptedHouses = new ArrayList<>();

  /** What the receiver must confirm to be all. */
  BooksGiven toConfirm(ExportedBooks books) {
    return BooksGiven.newBuilder()
        .setId(new SecureRandom().nextLong(1, Long.MAX_VALUE))
        .setAt(Instant.now().toEpochMilli())
        .setBookings(books.size())
        .setDigest(books.digest())
        .setByMark(!books.bundled() && !accepted)
        .setIncomplete(accepted)
        .addAllIncompleteHouses(acceptedHouses)
        .build();
  }

  /** The ledgers may know nothing of a house's receiver, but the cluster's books name each one. */
  void checkHouses(ExportedBooks books) {
    List<HandOver> unexported =
        books.unexported().stream().filter(it -> !acceptedHouses.contains(it.house())).toList();
    if (!unexported.isEmpty()) {
      throw new CommandFailure(
          ("the bookings lack what houses' own accounts systems have booked. Give %s. If there is no"
                  + " such export, give --incomplete-house-bookings HOUSE")
              .formatted(unexported.stream().map(Shortfall::optionFor).collect(joining(", and "))));
    }
  }

  private static String optionFor(HandOver to) {
    return "--house-bookings %s=PATH from the one that has the mark %s"
        .formatted(to.house(), to.mark().getId());
  }

  /** {@code settledLots} has, by sale, how many lots are known to have been booked. */
  void check(ExportedBooks books, Map<String, Long> settledLots, List<SalePlacement> sales) {
    Set<String> withOwn =
        HandOver.among(books.marks()).stream().map(HandOver::house).collect(toSet());
    Map<String, String> houses = new HashMap<>();
    sales.forEach(it -> houses.put(it.getSale(), it.getHouse()));
    Predicate<String> isExcused =
        house -> acceptedHouses.contains(house) || (accepted && !withOwn.contains(house));
    Map<String, Set<String>> booked =
        books.bookings().stream()
            .collect(groupingBy(Settlement::getSale, mapping(Settlement::getLot, toSet())));
    settledLots.forEach(
        (sale, settled) -> {
          int found = booked.getOrDefault(sale, Set.of()).size();
          if (found < settled && !isExcused.test(houses.getOrDefault(sale, ""))) {
            throw new CommandFailure(
                ("the bookings are incomplete: they have %d lots of sale %s, of which %d were"
                        + " settled. Give whole ones, or if there are none, --incomplete-bookings or"
                        + " --incomplete-house-bookings")
                    .formatted(found, sale, settled));
          }
        });
  }
}
