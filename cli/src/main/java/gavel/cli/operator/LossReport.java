package gavel.cli.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import gavel.directory.Shards;
import gavel.protocol.ProfilePlaces;
import gavel.protocol.directory.SalePlacement;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells the operator what a vouch gives up in the shards that it takes from the archive alone. */
final class LossReport {
  private LossReport() {}

  static void printEnds(Map<Integer, Instant> ends, PrintWriter out) {
    ends.forEach(
        (shard, end) ->
            out.printf(
                shard == Shards.DIRECTORY
                    ? "Shard %d, the directory, is archived up to %s. The other nodes' copies add what came later.%n"
                    : "Shard %d is archived up to %s. Any later receipt, edit or unsettled close is lost.%n",
                shard,
                end));
    out.flush();
  }

  static void printSales(Set<Integer> shards, Collection<SalePlacement> sales, PrintWriter out) {
    sales.stream()
        .filter(sale -> shards.contains(sale.getShard()) && !sale.getFinished())
        .filter(sale -> !ProfilePlaces.isOne(sale.getSale()))
        .collect(
            groupingBy(
                SalePlacement::getShard,
                TreeMap::new,
                mapping(it -> "%s (%s)".formatted(it.getSale(), it.getHouse()), joining(", "))))
        .forEach((shard, names) -> out.printf("Unfinished sales of shard %d: %s.%n", shard, names));
  }
}
