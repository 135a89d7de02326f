package gavel.gateway.broadcaster;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.Handshakes;
import gavel.gateway.broadcaster.Hellos.Hello;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HellosTest {
  private final Queue<Runnable> lane = new ArrayDeque<>();
  private final Queue<Runnable> thread = new ArrayDeque<>();
  private final List<Hello> back = new ArrayList<>();
  private final Hellos hellos;
  private int begun;
  private int rooms;

  HellosTest() throws Exception {
    var identity =
        new CertificateBuilder().subject("CN=x").setIsCertificateAuthority(true).buildSelfSigned();
    SslContext context =
        Handshakes.build(SslContextBuilder.forServer(identity.toKeyManagerFactory()));
    hellos =
        new Hellos(
            lane::add,
            thread::add,
            () -> {
              begun++;
              return context;
            },
            () -> rooms++);
  }

  @AfterEach
  void free() {
    back.stream().map(hello -> hello.tls).filter(tls -> tls != null).distinct().forEach(Tls::free);
  }

  @Test
  void oneThatIsWithdrawnWhileItWaitsCostsNothing() throws Exception {
    Hello gone = add(clientHello());
    Hello kept = add(clientHello());
    hellos.flush();
    gone.isWithdrawn = true;
    runAll();
    assertThat(back).containsExactly(gone, kept);
    assertThat(begun).isOne();
    assertThat(gone.reply()).isEmpty();
    assertThat(kept.reply()).isNotEmpty();
  }

  @Test
  void oneThatComesInPartsIsAnsweredWithItsLast() throws Exception {
    byte[] whole = clientHello();
    Hello first = add(Arrays.copyOf(whole, 100));
    runAll();
    assertThat(first.goesOn).isTrue();
    assertThat(first.reply()).isEmpty();
    var second = new Hello(first.tls, Arrays.copyOfRange(whole, 100, whole.length), back::add);
    hellos.add(second);
    runAll();
    assertThat(second.reply()).isNotEmpty();
    assertThat(begun).isOne();
  }

  @Test
  void garbageEndsOnlyItsOwnConnection() throws Exception {
    Hello garbage = add(new byte[100]);
    Hello sound = add(clientHello());
    runAll();
    assertThat(garbage.goesOn).isFalse();
    assertThat(sound.goesOn).isTrue();
  }

  @Test
  void theLaneHearsOfRoomAfterEachBatch() throws Exception {
    while (hellos.hasRoom()) {
      add(clientHello());
    }
    thread.remove().run();
    assertThat(hellos.hasRoom()).isFalse();
    lane.remove().run();
    assertThat(hellos.hasRoom()).isTrue();
    assertThat(rooms).isOne();
    assertThat(back).hasSize(Hellos.BATCH);
  }

  private Hello add(byte[] input) {
    var hello = new Hello(null, input, back::add);
    hellos.add(hello);
    return hello;
  }

  private void runAll() {
    hellos.flush();
    for (Queue<Runnable> tasks : List.of(thread, lane)) {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  private static byte[] clientHello() throws Exception {
    SSLEngine client = SSLContext.getDefault().createSSLEngine();
    client.setUseClientMode(true);
    ByteBuffer out = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
    client.wrap(ByteBuffer.allocate(0), out);
    return Arrays.copyOf(out.array(), out.position());
  }
}
