package gavel.gateway.admission;

import io.netty.channel.Channel;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What becomes of a client connection on which something was thrown. */
public final class ConnectionErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionErrors.class);

  private ConnectionErrors() {}

  /** Closes it. Broken sockets and bad bytes are routine, so only other causes are logged. */
  public static void drop(Channel channel, Throwable cause) {
    // Netty wraps the error when it is told to read a socket that its client has just closed.
    boolean broken = cause instanceof IOException || cause.getCause() instanceof NativeIoException;
    if (!(broken || cause instanceof DecoderException)) {
      LOG.error("Dropping the client at {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }
}
