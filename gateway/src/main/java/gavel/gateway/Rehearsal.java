package gavel.gateway;

import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Runs a small storm through a second, private gateway, so that the JVM has loaded and compiled the
 * path of a bid before a real one arrives. It has its own secret and its own owner, and knows no
 * real ledger's address.
 */
final class Rehearsal {
  private static final Duration LENGTH = Duration.ofMillis(300);
  private static final String HOUSE = "rehearsal";
  private static final int CLIENTS = 16;
  private static final int BIDS_A_ROUND = 4;

  private final InetSocketAddress gateway;
  private final SocketFactory sockets;
  private final Tokens tokens;
  private final List<BlockingStream> clients = new ArrayList<>();
  private String token = "";
  private int joined;
  private long bids;

  private Rehearsal(InetSocketAddress gateway, SocketFactory sockets, Tokens tokens) {
    this.sockets = sockets;
    this.gateway = gateway;
    this.tokens = tokens;
  }

  static void run(GatewayConfig.@Nullable Tls tls) throws IOException {
    String secret = UUID.randomUUID().toString();
    try (var owner = new StandInOwner()) {
      owner.lots.put(
          Topic.newBuilder().setSale("s").setLot("1").build(),
          LotView.newBuilder()
              .setHouse(HOUSE)
              .setSale("s")
              .setLot("1")
              .setTitle("A rehearsal")
              .setVersion(1)
              .setReserveMet(true)
              .setEndsAt(System.currentTimeMillis())
              .build());
      var config = config(owner.listen(secret), secret, 1, Limits.DEFAULT, tls);
      try (var gateway = Gateway.start(config)) {
        var sockets = tls == null ? SocketFactory.getDefault() : secureSockets();
        new Rehearsal(gateway.address(), sockets, new Tokens(List.of(secret))).storm();
      }
    }
  }

  /** They check no certificate: the server is this process, and its secret is a throwaway. */
  private static SocketFactory secureSockets() throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot rehearse TLS: " + e.getMessage(), e);
    }
  }

  /** A gateway on a free loopback port. */
  static GatewayConfig config(
      String owner, String secret, int lanes, Limits limits, GatewayConfig.@Nullable Tls tls) {
    return new GatewayConfig(
        HOUSE,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        List.of(owner),
        List.of(secret),
        List.of(secret),
        List.of(),
        lanes,
        tls,
        false,
        List.of(),
        limits,
        false);
  }

  private void storm() throws IOException {
    try {
      while (clients.size() < CLIENTS) {
        join();
      }
      round();
      useHttp();
      long end = System.nanoTime() + LENGTH.toNanos();
      while (System.nanoTime() - end < 0) {
        round();
        useHttp();
        clients.removeFirst().close();
        join();
      }
    } finally {
      for (BlockingStream client : clients) {
        client.close();
      }
    }
  }

  private Socket connect() throws IOException {
    return sockets.createSocket(gateway.getAddress(), gateway.getPort());
  }

  private void join() throws IOException {
    var client = new BlockingStream(connect());
    clients.add(client);
    token = tokens.issue(HOUSE, "b" + joined++, Role.BIDDER, Duration.ofHours(1));
    client.send(
        "{\"type\":\"auth\",\"token\":\"" + token + "\"}",
        "{\"type\":\"watch\",\"sale\":\"s\",\"lot\":\"1\"}",
        "{\"type\":\"ping\",\"id\":1}");
  }

  private void useHttp() throws IOException {
    String body = "{\"amount\":" + ++bids + "}";
    String requests =
        """
        GET /v1/sales/s/lots/1 HTTP/1.1\r
        \r
        POST /v1/sales/s/lots/1/bids HTTP/1.1\r
        Authorization: Bearer %s\r
        Idempotency-Key: k\r
        Content-Type: application/json\r
        Content-Length: %s\r
        Connection: close\r
        \r
        %s"""
            .formatted(token, body.length(), body);
    try (var socket = connect()) {
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
      socket.getInputStream().readAllBytes();
    }
  }

  /** Everyone bids a few times, some too low, and reads until all are answered. */
  private void round() throws IOException {
    for (BlockingStream client : clients) {
      String[] messages = new String[BIDS_A_ROUND];
      for (int i = 0; i < BIDS_A_ROUND; i++) {
        bids++;
        messages[i] =
            "{\"type\":\"bid\",\"sale\":\"s\",\"lot\":\"1\",\"key\":\"k"
                + bids
                + "\",\"amount\":"
                + (bids % 3 == 0 ? 1 : bids)
                + (bids % 2 == 0 ? ",\"kind\":\"max\"}" : "}");
      }
      client.send(messages);
    }
    for (BlockingStream client : clients) {
      for (int answers = 0; answers < BIDS_A_ROUND; ) {
        answers += client.receive().contains("\"key\"") ? 1 : 0;
      }
    }
  }
}
