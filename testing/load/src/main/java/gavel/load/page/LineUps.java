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
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The orders in which pages try the gateways, as {@code client/gateways.js} draws them. */
final class LineUps {
  private final List<String> addresses;
  private final List<String> broadcasters;
  private final SplittableRandom random;

  LineUps(List<URI> gateways, List<URI> broadcasters, SplittableRandom random) {
    this.addresses = gateways.stream().map(URI::getRawAuthority).toList();
    this.broadcasters = broadcasters.stream().map(URI::getRawAuthority).toList();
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

  List<Integer> steered(int home, JsonNode listed) {
    List<Integer> order = draw(listed.path("gateways"), listed.path("weights"));
    order.addAll(unsteered(home, order.isEmpty()));
    return List.copyOf(new LinkedHashSet<>(order));
  }

  /** They are numbered after the gateways. If none is listed, all are drawn evenly. */
  List<Integer> broadcasters(JsonNode listed) {
    List<Integer> order = new ArrayList<>();
    listed.path("broadcasters").forEach(url -> order.add(broadcasterAt(url.asString())));
    order.removeIf(server -> server < 0);
    if (order.isEmpty()) {
      IntStream.range(0, broadcasters.size()).forEach(it -> order.add(addresses.size() + it));
      Collections.shuffle(order, random);
    }
    return List.copyOf(order);
  }

  /** Its number, or -1 if the run was not given it. */
  int broadcasterAt(String url) {
    int index = broadcasters.indexOf(URI.create(url).getRawAuthority());
    return index < 0 ? -1 : addresses.size() + index;
  }

  /** Listed addresses that the run was not given are passed over, so no proxy is gone round. */
  private List<Integer> draw(JsonNode urls, JsonNode weights) {
    Map<Integer, Double> waits = new LinkedHashMap<>();
    for (int i = 0; i < weights.size(); i++) {
      URI url = URI.create(urls.path(i).asString());
      waits.put(
          addresses.indexOf(url.getRawAuthority()),
          random.nextExponential() / weights.path(i).asLong());
    }
    waits.remove(-1);
    List<Integer> order = new ArrayList<>(waits.keySet());
    order.sort(Comparator.comparing(waits::get));
    return order;
  }
}
