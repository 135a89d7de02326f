package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkersTest {
  private final Queue<Runnable> running = new ArrayDeque<>();
  private final List<String> done = new ArrayList<>();
  private final Workers workers = new Workers(running::add, 3, 2);

  private long submit(String party, int jobs) {
    return IntStream.range(0, jobs)
        .filter(_ -> workers.submit(party, () -> done.add(party)))
        .count();
  }

  @Test
  void onePartyTakesNeitherAllTheThreadsNorAllTheQueue() {
    assertThat(submit("flood", 1_000)).isEqualTo(2 + 256);
    assertThat(running).hasSize(2);
    assertThat(submit("other", 10)).isEqualTo(10);
    assertThat(running).hasSize(3);
  }

  @Test
  void theNextFreeThreadGoesToThePartyThatHasFewest() {
    submit("a", 100);
    submit("b", 100);
    submit("late", 1);
    while (!running.isEmpty()) {
      running.remove().run();
    }
    assertThat(done).hasSize(201);
    assertThat(done.indexOf("late")).isEqualTo(3);
  }
}
