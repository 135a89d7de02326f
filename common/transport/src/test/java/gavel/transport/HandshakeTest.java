package gavel.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.protocol.handshake.Greeting;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  private static final byte[] CERTIFICATE = {1};
  private static final Identity SELF = new Identity("a", Link.Role.GATEWAY, "", List.of("secret"));

  private final Handshake dialer = new Handshake(SELF, 1, true);
  private final Handshake listener = new Handshake(SELF, 1, false);

  @Test
  void acceptsAProofFromTheSameSession() throws IOException {
    listener.prove(dialer.greeting(), CERTIFICATE);
    assertThat(listener.verify(dialer.prove(listener.greeting(), CERTIFICATE)))
        .isEqualTo(new Handshake.Peer("a", Link.Role.GATEWAY, "", Affiliations.WITHOUT_ID, 1));
  }

  @Test
  void refusesAProofMadeUnderAnotherCertificate() throws IOException {
    listener.prove(dialer.greeting(), CERTIFICATE);
    assertRefused(dialer.prove(listener.greeting(), new byte[] {2}));
  }

  @Test
  void refusesItsOwnProof() throws IOException {
    assertRefused(listener.prove(listener.greeting(), CERTIFICATE));
  }

  @Test
  void refusesAProofFromAnEarlierLink() throws IOException {
    listener.prove(dialer.greeting(), CERTIFICATE);
    assertRefused(dialer.prove(new Handshake(SELF, 1, false).greeting(), CERTIFICATE));
  }

  @Test
  void namesBothVersionsWhenTheyDiffer() {
    byte[] newer = Greeting.newBuilder().setVersion(99).build().toByteArray();
    assertThatThrownBy(() -> listener.prove(newer, CERTIFICATE))
        .hasMessage("it speaks wire format 99 and this node speaks " + Handshake.WIRE_VERSION);
  }

  @Test
  void noAlteredGreetingIsBelieved() throws IOException {
    byte[] proof = dialer.prove(listener.greeting(), CERTIFICATE);
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      byte[] whole = dialer.greeting();
      byte[] greeting = Arrays.copyOf(whole, random.nextInt(1, 2 * whole.length));
      greeting[random.nextInt(greeting.length)] ^= (byte) random.nextInt(1, 256);
      assertThatThrownBy(
              () -> {
                listener.prove(greeting, CERTIFICATE);
                listener.verify(proof);
              })
          .isInstanceOf(IOException.class);
    }
  }

  private void assertRefused(byte[] proof) {
    assertThatThrownBy(() -> listener.verify(proof)).hasMessageContaining("secret");
  }
}
