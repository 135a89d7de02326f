package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.protocol.wire.Topic;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries one gateway lane's requests to each shard's owner. Used only on its loop. Every callback
 * runs exactly once, on that loop, within 3 s, and never inside the call that asked.
 */
public final class Router {
  /** Starts linking at once to {@code seeds}, the host:port of one or more ledger nodes. */
  public Router(Loop loop, Network network, List<String> seeds) {}

  /** Commits a Command, re-sending it across failovers, and yields the Result. */
  public void command(
      String sale, ByteString command, boolean placeIfAbsent, Consumer<Outcome<ByteString>> done) {
    throw new UnsupportedOperationException();
  }

  /** Yields a Query's Result, confirmed by a quorum. */
  public void query(String sale, ByteString query, Consumer<Outcome<ByteString>> done) {
    throw new UnsupportedOperationException();
  }

  /** Yields the sale's owner, confirmed by a quorum. */
  public void owner(String sale, Consumer<Outcome<Owner>> done) {
    throw new UnsupportedOperationException();
  }

  /** Follows a topic across failovers until {@link #unwatch}. A topic has one watcher. */
  public void watch(Topic topic, Watcher watcher) {
    throw new UnsupportedOperationException();
  }

  public void unwatch(Topic topic) {
    throw new UnsupportedOperationException();
  }

  /**
   * Yields a LotView no older than any shown to anyone before this call, or no bytes if there is no
   * such lot. The topic need not be watched; if it is, its watcher gets the view first.
   */
  public void confirm(Topic topic, Consumer<Outcome<ByteString>> done) {
    throw new UnsupportedOperationException();
  }

  /** The ledgers' time in Unix milliseconds. */
  public long serverTime() {
    throw new UnsupportedOperationException();
  }

  /** Whether any ledger node has been heard from lately. */
  public boolean isConnected() {
    throw new UnsupportedOperationException();
  }
}
