package gavel.gateway;

import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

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
  private final Tokens tokens;
  private final List<BlockingStream> clients = new ArrayList<>();
  private String token = "";
  private int joined;
  private long bids;

  private Rehearsal(InetSocketAddress gateway, Tokens tokens) {
    this.gateway = gateway;
    this.tokens = tokens;
  }

  static void run() throws IOException {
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
      try (var gateway = Gateway.start(config(owner.listen(secret), secret, 1, Limits.DEFAULT))) {
        new Rehearsal(gateway.address(), new Tokens(List.of(secret))).storm();
      }
    }
  }

  /** A plain gateway on a free loopback port. */
  static GatewayConfig config(String owner, String secret, int lanes, Limits limits) {
    return new GatewayConfig(
        HOUSE,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        List.of(owner),
        List.of(secret),
        List.of(secret),
        List.of(),
        lanes,
        null,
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

  private void join() throws IOException {
    var client = BlockingStream.open(gateway);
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
    try (var socket = new Socket(gateway.getAddress(), gateway.getPort())) {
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
