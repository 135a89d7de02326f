package gavel.gateway.fanout;

import com.google.protobuf.ByteString;
import gavel.protocol.wire.Topic;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.routing.Watcher;
import java.util.function.Consumer;

/** Where a lane's states and the time come from. Each method is as the {@link Router} has it. */
public interface Upstream {
  void watch(Topic topic, Watcher watcher);

  void unwatch(Topic topic);

  void confirmWatch(Topic topic, Consumer<Outcome<ByteString>> done);

  /** What clients count down by, which errs ahead. */
  long serverTime();

  long serverTime(String sale);

  long serverTimeHeardAt();

  static Upstream of(Router router) {
    return new Upstream() {
      @Override
      public void watch(Topic topic, Watcher watcher) {
        router.watch(topic, watcher);
      }

      @Override
      public void unwatch(Topic topic) {
        router.unwatch(topic);
      }

      @Override
      public void confirmWatch(Topic topic, Consumer<Outcome<ByteString>> done) {
        router.confirmWatch(topic, done);
      }

      @Override
      public long serverTime() {
        return router.countdownTime();
      }

      @Override
      public long serverTime(String sale) {
        return router.countdownTime(sale);
      }

      @Override
      public long serverTimeHeardAt() {
        return router.serverTimeHeardAt();
      }
    };
  }
}
