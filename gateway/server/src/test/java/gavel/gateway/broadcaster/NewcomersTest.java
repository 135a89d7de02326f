package gavel.gateway.broadcaster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NewcomersTest {
  private final List<Page> closed = new ArrayList<>();
  private boolean mayShakeHands = true;
  private boolean putsStreamsOff;
  private boolean isFull;
  private final Newcomers<Page> line =
      new Newcomers<>(() -> mayShakeHands, () -> putsStreamsOff, () -> isFull);

  private final class Page implements Newcomers.Newcomer {
    private final boolean isPutOff;

    Page(boolean isPutOff) {
      this.isPutOff = isPutOff;
    }

    @Override
    public boolean isPutOff() {
      return isPutOff;
    }

    @Override
    public void close() {
      closed.add(this);
    }
  }

  @Test
  void aCrowdIsServedInTheOrderInWhichItCame() {
    List<Page> crowd = come(10_000, false);
    assertThat(served()).isEqualTo(crowd);
    assertThat(closed).isEmpty();
  }

  @Test
  void handshakesGoOnWhileStreamsArePutOffAndThoseThenGoFirst() {
    putsStreamsOff = true;
    List<Page> early = come(3, true);
    List<Page> next = come(3, false);
    assertThat(served()).isEqualTo(next);
    assertThat(line.due()).isZero();
    List<Page> last = come(3, false);
    putsStreamsOff = false;
    mayShakeHands = false;
    assertThat(line.due()).isEqualTo(3);
    assertThat(served()).isEqualTo(early);
    mayShakeHands = true;
    assertThat(served()).isEqualTo(last);
  }

  @Test
  void withNoRoomOnlyTheLastOfACrowdGetHandshakes() {
    isFull = true;
    List<Page> crowd = come(1_000, false);
    assertThat(served()).isEqualTo(crowd);
    assertThat(closed).isEqualTo(crowd.subList(0, 1_000 - Newcomers.CROWD));
  }

  private List<Page> come(int count, boolean isPutOff) {
    List<Page> pages = IntStream.range(0, count).mapToObj(_ -> new Page(isPutOff)).toList();
    pages.forEach(line::add);
    return pages;
  }

  private List<Page> served() {
    return Stream.generate(line::next).takeWhile(Objects::nonNull).toList();
  }
}
