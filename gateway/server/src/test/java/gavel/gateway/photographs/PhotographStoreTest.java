package gavel.gateway.photographs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.gateway.admission.Workers;
import gavel.ports.ObjectStore;
import java.lang.reflect.Proxy;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PhotographStoreTest {
  private static final String SLOW = "f".repeat(64);

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReadThatHangsHoldsNoLockOfTheCache() throws Exception {
    var hanging = new CountDownLatch(1);
    var answer = new CountDownLatch(1);
    var objects =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, arguments) -> {
                  if (arguments[0].toString().contains(SLOW)) {
                    hanging.countDown();
                    answer.await();
                  }
                  return ByteString.copyFrom(new byte[1 << 20]);
                });
    var unused = new Workers(Runnable::run, 1, 1);
    var store = new PhotographStore(objects, unused, unused);
    Size size = Size.of("large.jpg");
    var slow = new FutureTask<>(() -> store.read(SLOW, size));
    Thread.ofPlatform().daemon().start(slow);
    hanging.await();

    // The cache grows and evicts, which touches every part of it.
    for (int n = 0; n < 300; n++) {
      assertThat(store.read("%064x".formatted(n), size)).hasSize(1 << 20);
    }
    answer.countDown();
    assertThat(slow.get()).hasSize(1 << 20);
  }
}
