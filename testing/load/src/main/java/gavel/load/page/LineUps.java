package gavel.load.page;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/** The orders in which pages try the gateways, as {@code client/gateways.js} draws them. */
final class LineUps {
  private final List<String> addresses;
  private final SplittableRandom random;

  LineUps(List<URI> gateways, SplittableRandom random) {
    this.addresses = gateways.stream().map(URI::getRawAuthority).toList();
    this.random = random;
  }

  /** Its own, and then the others, in a random order if it {@code spreadsOut}. */
  List<Integer> unsteered(int home, boolean spreadsOut) {
    List<Integer> order = new ArrayList<>();
    for (int gateway = 0; gateway < addresses.size(); gateway++) {
      if (gateway != home) {
        order.add(gateway);
      }
    }
    if (spreadsOut) {
      Collections.shuffle(order, random);
    }
    order.addFirst(home);
    return order;
  }

  /** Listed gateways that the run was not given are passed over, so no proxy is gone round. */
  List<Integer> steered(int home, JsonNode listed) {
    Map<Integer, Double> waits = new LinkedHashMap<>();
    for (int i = 0; i < listed.path("weights").size(); i++) {
      URI url = URI.create(listed.path("gateways").path(i).asString());
      waits.put(
          addresses.indexOf(url.getRawAuthority()),
          random.nextExponential() / listed.path("weights").path(i).asLong());
    }
    waits.remove(-1);
    List<Integer> order = new ArrayList<>(waits.keySet());
    order.sort(Comparator.comparing(waits::get));
    order.addAll(unsteered(home, waits.isEmpty()));
    return List.copyOf(new LinkedHashSet<>(order));
  }
}
