package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LineUpTest {
  private static final URI A = URI.create("https://a");
  private static final URI B = URI.create("https://b");
  private static final URI C = URI.create("https://c");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void steeredClientsAreSharedByWeightAndTryTheirOwnGatewaysLast() {
    var own = new LineUp(List.of(C, A), false);
    var listed =
        Json.MAPPER.readTree("{\"gateways\":[\"https://a\",\"https://b\"],\"weights\":[1,3]}");
    var orders =
        Stream.generate(() -> own.steeredBy(listed, random).gateways()).limit(1000).toList();
    assertThat(orders).containsOnly(List.of(A, B, C), List.of(B, A, C));
    assertThat(orders).filteredOn(order -> order.get(0).equals(A)).hasSizeBetween(200, 300);
    assertThat(own.steeredBy(Json.MAPPER.readTree("{\"gateways\":[]}"), random)).isEqualTo(own);
  }

  @Test
  void aFailedGatewaysClientsGoToAllTheOthers() {
    var shared = new LineUp(List.of(A, B, C), false);
    assertThat(Stream.generate(() -> shared.insteadOf(1)).limit(200)).containsOnly(0, 2);
  }

  @Test
  void thoseThatHaveRefusedArePassedOver() {
    var shared = new LineUp(List.of(A, B, C), false);
    assertThat(shared.passingOver(Set.of(2, 0), 2)).isEqualTo(1);
    assertThat(shared.passingOver(Set.of(1), 3)).isEqualTo(0);
  }
}
