package gavel.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The order in which a client tries gateways.
 *
 * @param drawn whether the order is this client's own, and not one that all clients share
 */
record LineUp(List<URI> gateways, boolean drawn) {
  /**
   * Those that {@code GET /v1/gateways?sale=} lists, drawn by weight, and then the present ones.
   */
  LineUp steeredBy(JsonNode listed, RandomGenerator random) {
    List<Map.Entry<URI, Double>> draws = new ArrayList<>();
    for (int i = 0; i < listed.path("weights").size(); i++) {
      URI gateway = URI.create(listed.path("gateways").path(i).asString());
      double weight = listed.path("weights").path(i).asDouble();
      draws.add(Map.entry(gateway, random.nextExponential() / weight));
    }
    if (draws.isEmpty()) {
      return this;
    }
    draws.sort(Comparator.comparingDouble(Map.Entry::getValue));
    Stream<URI> steered = draws.stream().map(Map.Entry::getKey);
    return new LineUp(Stream.concat(steered, gateways.stream()).distinct().toList(), true);
  }

  int first() {
    return drawn ? 0 : ThreadLocalRandom.current().nextInt(gateways.size());
  }

  /** The next after one that has failed, so that its clients do not all try its neighbour. */
  int insteadOf(int failed) {
    int skipped = drawn ? 0 : ThreadLocalRandom.current().nextInt(Math.max(1, gateways.size() - 1));
    return (failed + 1 + skipped) % gateways.size();
  }

  /** The first from {@code next} on that has not failed, or {@code next} if all have. */
  int passingOver(Set<Integer> failed, int next) {
    return IntStream.range(next, next + gateways.size())
        .map(at -> at % gateways.size())
        .filter(at -> !failed.contains(at))
        .findFirst()
        .orElse(next % gateways.size());
  }
}
