package gavel.gateway.wire;

import gavel.gateway.admission.Client;
import gavel.gateway.session.Session;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What a lane's streams show of the way by which they came. Used only on the lane's loop. */
public final class StreamSigns {
  /** A joined stream has a beat every 2 s, which its peer acknowledges. */
  public static final long SILENT_MILLIS = 3000;

  /** Each costs a system call, and the first usually settles the matter. */
  private static final int MOST_EXAMINED = 256;

  private static final long FRESH_MILLIS = 1000;

  /** Each time is so many milliseconds ago. */
  public interface Listener {
    /** Whether such a stream shows anything of the way by which bidders come. */
    boolean follows(InetSocketAddress peer, boolean isStaff);

    void heard(long ago);

    /** A bidder's stream broke with no close frame, or its output has long gone unacknowledged. */
    void lost(Client network, long ago);
  }

  private record Origin(Session session, InetSocketAddress peer, Client network) {
    boolean isFollowedBy(Listener listener) {
      return listener.follows(peer, session.isSignedIn() && !session.isBidder());
    }
  }

  /** The one examined longest ago comes first. */
  private final SequencedMap<Channel, Origin> open = new LinkedHashMap<>();

  private @Nullable Listener listener;

  /** Until this is called, no stream is followed. */
  public void tell(Listener next) {
    listener = next;
  }

  void opened(Channel channel, Session session, InetSocketAddress peer, Client network) {
    Listener told = listener;
    if (told == null || !told.follows(peer, false)) {
      return;
    }
    open.put(channel, new Origin(session, peer, network));
    channel
        .closeFuture()
        .addListener(
            _ -> {
              open.remove(channel);
              // A close frame, from either side, has ended the session already.
              if (session.isBidder()) {
                told.lost(network, 0);
              }
            });
  }

  /** Call a few times a second. */
  public void examine() {
    for (int left = Math.min(open.size(), MOST_EXAMINED); left > 0 && listener != null; left--) {
      var stream = open.firstEntry();
      open.putLast(stream.getKey(), stream.getValue());
      if (stream.getKey() instanceof EpollSocketChannel socket
          && socket.isActive()
          && stream.getValue().isFollowedBy(listener)) {
        EpollTcpInfo info = socket.tcpInfo();
        long ago = info.lastAckRecv();
        listener.heard(ago);
        if (ago < FRESH_MILLIS) {
          return;
        }
        if (ago >= SILENT_MILLIS
            && info.retransmits() > 0
            && stream.getValue().session().isBidder()) {
          listener.lost(stream.getValue().network(), ago);
        }
      }
    }
  }
}
