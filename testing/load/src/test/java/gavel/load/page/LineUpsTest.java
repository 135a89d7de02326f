package gavel.load.page;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Json;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LineUpsTest {
  private static final int DEAD = 3;

  private final List<URI> gateways =
      IntStream.range(0, 12).mapToObj(i -> URI.create("https://g" + i)).toList();
  private final LineUps lineUps = new LineUps(gateways, List.of(), new SplittableRandom(1));

  @Test
  void pagesSpreadOutFromAGatewayThatWasNotTheirFirstChoice() {
    JsonNode listed =
        Json.MAPPER.valueToTree(
            Map.of("gateways", gateways, "weights", Collections.nCopies(12, 1)));

    assertSpread(() -> lineUps.steered(0, listed));
    assertSpread(() -> lineUps.unsteered(0, true));
  }

  private static void assertSpread(Supplier<List<Integer>> lineUp) {
    Map<Integer, Long> heirs =
        Stream.generate(lineUp)
            .limit(1_100)
            .collect(groupingBy(it -> it.get((it.indexOf(DEAD) + 1) % it.size()), counting()));
    assertThat(heirs.values()).hasSize(11).allMatch(pages -> pages < 150);
  }
}
