package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilersTest {
  private static final String NORMAL = "0";
  private static final String IDLE = "5";

  @Test
  void theOptimisingOneIsInTheIdleClassOnlyWhileItCanLeaveAndTheCoresHaveRoom() throws Exception {
    try (var standIn =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("stand-in").factory())) {
      Path thread = standIn.submit(() -> Path.of("/proc/thread-self").toRealPath()).get();
      var compilers = new Compilers("stand-in");
      compilers.lowerOptimising();

      compilers.setCoresFull(false);
      boolean mayLeave = Compilers.run(Compilers.LEAVES_IDLE_CLASS);
      assertThat(classOf(thread)).isEqualTo(mayLeave ? IDLE : NORMAL);

      compilers.setCoresFull(true);
      assertThat(classOf(thread)).isEqualTo(NORMAL);
    }
  }

  private static String classOf(Path thread) throws IOException {
    return Files.readString(thread.resolve("stat")).split(" ", -1)[40];
  }
}
