package gavel.storage.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FolderCallsTest {
  private final FolderCalls calls = new FolderCalls(Duration.ofMillis(20));

  @Test
  @Timeout(60)
  void aFolderThatIsMountedAgainAnswersThoughOlderCallsNeverEnd() throws InterruptedException {
    var oldServer = new CompletableFuture<String>();
    try {
      for (int i = 0; i < 70; i++) {
        assertThatThrownBy(() -> calls.make(oldServer::join)).hasMessageContaining("not answered");
      }
      // More in a row than the probes alone could give.
      for (int inARow = 0; inARow < 3; ) {
        inARow = isAnswered() ? inARow + 1 : 0;
        Thread.sleep(1);
      }
    } finally {
      oldServer.complete("");
    }
  }

  private boolean isAnswered() {
    try {
      return calls.make(() -> true);
    } catch (IOException _) {
      return false;
    }
  }
}
