package gavel.gateway.broadcaster;

import io.netty.channel.unix.Socket;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** One lane's connections that are not streams. It closes those that keep it waiting. */
final class Arrivals {
  private static final long PATIENCE_MILLIS = 15_000;

  /** While others wait for a file. It is a round trip on a bad mobile network. */
  private static final long SHORT_PATIENCE_MILLIS = 2_000;

  private static final long TICK_MILLIS = 250;

  final RequestReader requests = new RequestReader();
  final MessageDigest sha1;

  private final Lane lane;

  /** Since when the client has had to act. The one that has had longest is first. */
  private final SequencedMap<ClientSocket, Long> since = new LinkedHashMap<>();

  Arrivals(Lane lane) {
    this.lane = lane;
    try {
      sha1 = MessageDigest.getInstance("SHA-1");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
    lane.loop.every(TICK_MILLIS, this::tick);
  }

  void add(int descriptor, InetSocketAddress peer) {
    since.put(new ClientSocket(lane, new Socket(descriptor), peer), lane.loop.millis());
  }

  /** Its first input has had its turn, for which it may have waited long. */
  void greeted(ClientSocket socket) {
    if (since.containsKey(socket)) {
      since.putLast(socket, lane.loop.millis());
    }
  }

  void remove(ClientSocket socket) {
    since.remove(socket);
  }

  void closeAll() {
    List.copyOf(since.keySet()).forEach(ClientSocket::close);
  }

  private void tick() {
    long patience = lane.shared.isOutOfFiles() ? SHORT_PATIENCE_MILLIS : PATIENCE_MILLIS;
    long before = lane.loop.millis() - patience;
    since.entrySet().stream()
        .takeWhile(each -> each.getValue() <= before)
        .map(each -> each.getKey())
        .filter(socket -> !socket.awaitsTurn)
        .toList()
        .forEach(ClientSocket::close);
  }
}
