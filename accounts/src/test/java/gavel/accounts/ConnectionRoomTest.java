package gavel.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Every call hangs in its look-up, where it holds a connection's room, until the test ends that.
 */
@Timeout(120)
class ConnectionRoomTest {
  private static final Duration PATIENT = Duration.ofHours(1);

  private final CompletableFuture<Void> hang = new CompletableFuture<>();
  private final Dialling dialling = new Dialling("test", this::lookUp, List::of);
  private final List<Future<HttpResponse>> answers = new ArrayList<>();

  private InetAddress[] lookUp(String host) throws UnknownHostException {
    hang.join();
    throw new UnknownHostException(host);
  }

  @AfterEach
  void stop() {
    hang.complete(null);
    dialling.close();
  }

  /** Returns how many of a new poster's calls began. */
  private int post(String house, int calls, Duration timeout) {
    var poster = new Poster(house, URI.create("http://hung.example"), dialling, timeout);
    return dialling
        .loop
        .submit(
            () -> {
              for (int n = 0; n < calls; n++) {
                answers.add(poster.post(poster.request(new byte[0])));
              }
              return poster.connections();
            })
        .syncUninterruptibly()
        .getNow();
  }

  @Test
  void aHouseThatKeepsChangingItsWebhooksHoldsOnlyItsShare() throws InterruptedException {
    assertThat(IntStream.range(0, 100).map(_ -> post("north", 32, PATIENT)).sum())
        .isEqualTo(ConnectionRoom.MOST_A_HOUSE);
    assertThat(post("south", 32, PATIENT)).isEqualTo(32);

    hang.complete(null);
    for (Future<HttpResponse> answer : answers) {
      assertThat(answer.await().cause()).as("it had its turn").hasMessage("hung.example");
    }
  }

  @Test
  void housesThatHangLeaveRoomForAnother() {
    assertThat(IntStream.range(0, 24).map(n -> post("h" + n / 2, 256, PATIENT)).sum())
        .isLessThan(ConnectionRoom.MOST);
    assertThat(post("south", 1, PATIENT)).isOne();
  }

  @Test
  void callsThatNeverGetAConnectionFail() throws InterruptedException {
    post("north", 256, PATIENT);
    post("north", 256, PATIENT);
    assertThat(post("north", 1, Duration.ofMillis(1))).isZero();
    assertThat(answers.getLast().await().cause()).hasMessageContaining("hold all its connections");
  }
}
