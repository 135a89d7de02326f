package gavel.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that misbehave, each for one connection. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StallingStoreTest {
  private interface Play {
    void on(Socket connection) throws IOException, InterruptedException;
  }

  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  StallingStoreTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    server.close();
  }

  private ObjectStore store(Duration silence) {
    return LocalStores.open(server.getLocalPort(), "s3://gavel", silence);
  }

  private Future<?> serve(Play play) {
    var played =
        new FutureTask<>(
            () -> {
              try (Socket connection = server.accept()) {
                play.on(connection);
                return true;
              }
            });
    Thread.ofPlatform().daemon().start(played);
    return played;
  }

  @Test
  void anUploadThatIsNotReadEndsAndItsConnectionIsClosed() throws Exception {
    var content = ByteString.copyFrom(new byte[16 << 20]);
    var givenUp = new CountDownLatch(1);
    server.setReceiveBufferSize(4096);
    Future<?> played =
        serve(
            connection -> {
              connection.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));
              givenUp.await();
              assertThat(connection.getInputStream().transferTo(OutputStream.nullOutputStream()))
                  .isLessThan(content.size());
            });

    assertThatThrownBy(() -> store(Duration.ofMillis(500)).create("a", content))
        .isInstanceOf(IOException.class);
    givenUp.countDown();
    played.get();
  }

  @Test
  void anAnswerThatTricklesEnds() {
    var _ =
        serve(
            connection -> {
              OutputStream out = connection.getOutputStream();
              out.write("HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n".getBytes(UTF_8));
              while (true) {
                out.write(' ');
                Thread.sleep(20);
              }
            });

    assertThatThrownBy(() -> store(Duration.ofSeconds(1)).list("a/"))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aListingThatIgnoresWhereToStartIsAnError() {
    String body = "<ListBucketResult><Contents><Key>a/1</Key></Contents></ListBucketResult>";
    String answer =
        "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s".formatted(body.length(), body);
    var _ =
        serve(
            connection -> {
              connection.getOutputStream().write(answer.getBytes(UTF_8));
              connection.getInputStream().transferTo(OutputStream.nullOutputStream());
            });

    assertThatThrownBy(() -> store(Duration.ofSeconds(30)).list("a/", "a/2", 10))
        .hasMessageContaining("in order");
  }

  @Test
  void aDirectoryBucketIsRefused() {
    assertThatThrownBy(() -> new S3Provider().open("s3://gavel--usw2-az1--x-s3/archive", false))
        .hasMessageContaining("directory bucket");
  }

  @Test
  void aSmallObjectThatTricklesHasOnlyItsOwnTime() {
    var _ =
        serve(
            connection -> {
              OutputStream out = connection.getOutputStream();
              out.write("HTTP/1.1 200 OK\r\nContent-Length: 1024\r\n\r\n".getBytes(UTF_8));
              while (true) {
                out.write(' ');
                Thread.sleep(100);
              }
            });

    assertThatThrownBy(() -> store(Duration.ofSeconds(2)).get("a"))
        .isInstanceOf(IOException.class)
        .hasMessageNotContaining("34000 ms");
  }

  @Test
  void anObjectThatIsCutShortIsNoDamage() {
    var _ =
        serve(
            connection -> {
              String answer = "HTTP/1.1 200 OK\r\nContent-Length: 1024\r\n\r\nabc";
              connection.getOutputStream().write(answer.getBytes(UTF_8));
              connection.shutdownOutput();
              connection.getInputStream().transferTo(OutputStream.nullOutputStream());
            });

    assertThatThrownBy(() -> store(Duration.ofSeconds(30)).get("a"))
        .isExactlyInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {409, 500, 503})
  void aWriteCarriesItsChecksumAndIsRepeatedIfAsked(int refusal) throws IOException {
    var http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    List<String> checksums = new CopyOnWriteArrayList<>();
    http.createContext(
        "/",
        call -> {
          call.getRequestBody().readAllBytes();
          checksums.add(call.getRequestHeaders().getFirst("Content-MD5"));
          call.sendResponseHeaders(checksums.size() == 1 ? refusal : 200, -1);
          call.close();
        });
    http.start();
    try {
      int port = http.getAddress().getPort();
      ObjectStore store = LocalStores.open(port, "s3://gavel", Duration.ofSeconds(60), true);
      assertThat(store.create("a", ByteString.copyFromUtf8("abc"))).isTrue();
      assertThat(checksums).hasSize(2).containsOnly("kAFQmDzST7DWlj99KOF/cg==");
    } finally {
      http.stop(0);
    }
  }
}
