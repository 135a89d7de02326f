package gavel.auction.state;

import gavel.protocol.NamedValue;
import gavel.protocol.auction.LotSpec;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What a {@link LotBlock}'s lots can be filtered and sorted by. None of it is secret. */
public final class LotFacts {
  /** The rows that have each attribute, by its name and value. */
  private final Map<String, Map<String, BitSet>> attributes = new HashMap<>();

  private final long[] estimates;

  LotFacts(List<LotSpec> specs) {
    estimates = new long[specs.size()];
    for (int row = 0; row < estimates.length; row++) {
      LotSpec spec = specs.get(row);
      long estimate = spec.getLowEstimate() != 0 ? spec.getLowEstimate() : spec.getHighEstimate();
      estimates[row] = estimate != 0 ? estimate : spec.getOpening();
      for (NamedValue each : NamedValue.of(spec.getAttributesList())) {
        attributes
            .computeIfAbsent(composed(each.name()), _ -> new HashMap<>())
            .computeIfAbsent(composed(each.value()), _ -> new BitSet())
            .set(row);
      }
    }
  }

  /** An accent may be written with its letter, or as a character of its own. */
  private static String composed(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }

  /** The words of a lot's attributes that a search looks through. */
  static String words(LotSpec spec) {
    return NamedValue.of(spec.getAttributesList()).stream()
        .map(attribute -> " " + attribute.value())
        .collect(Collectors.joining());
  }

  /** The low estimate, or else the high one, or else the opening. */
  public long estimate(int row) {
    return estimates[row];
  }

  /** Leaves only the rows that have the attribute. */
  public void narrow(BitSet rows, NamedValue attribute) {
    rows.and(
        attributes
            .getOrDefault(composed(attribute.name()), Map.of())
            .getOrDefault(composed(attribute.value()), new BitSet()));
  }

  /** For reading only. */
  public Map<String, Map<String, BitSet>> attributes() {
    return attributes;
  }

  int heapBytes() {
    return 8 * estimates.length
        + attributes.values().stream()
            .flatMap(values -> values.keySet().stream())
            .mapToInt(value -> 150 + 2 * value.length())
            .sum();
  }
}
