package gavel.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.handshake.Greeting;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * One end's part in opening a link: each end sends a greeting, then proves that it holds the
 * cluster secret. A proof covers both greetings, the prover's end and the listener's TLS
 * certificate, so it cannot be replayed, reflected, or relayed from one TLS session to another.
 */
final class Handshake {
  static final int WIRE_VERSION = 1;

  private static final String HMAC = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What the other end said about itself. */
  record Peer(String name, Link.Role role, String address, Affiliation affiliation, long process) {}

  private final Identity self;
  private final boolean dialer;
  private final Affiliation stated;
  private final byte[] ours;
  private byte[] theirs = {};
  private byte[] certificate = {};

  Handshake(Identity self, long process, boolean dialer) {
    this(self, process, dialer, Release.FORMAT);
  }

  /** Releases up to 0.4.0 greet with a format of 0. */
  Handshake(Identity self, long process, boolean dialer, int format) {
    this.self = self;
    this.dialer = dialer;
    stated = self.cluster().get();
    byte[] nonce = new byte[32];
    RANDOM.nextBytes(nonce);
    ours =
        Greeting.newBuilder()
            .setVersion(WIRE_VERSION)
            .setFormat(format)
            .setName(self.name())
            .setRole(self.role().name())
            .setAddress(self.address())
            .setAffiliation(stated)
            .setProcess(process)
            .setNonce(ByteString.copyFrom(nonce))
            .build()
            .toByteArray();
  }

  byte[] greeting() {
    return ours;
  }

  /**
   * Takes the other end's greeting and returns our proof.
   *
   * @param certificate the listener's certificate as this end sees it; empty without TLS
   */
  byte[] prove(byte[] greeting, byte[] certificate) throws IOException {
    int version = Greeting.parseFrom(greeting).getVersion();
    if (version != WIRE_VERSION) {
      throw new ProtocolException(
          "it speaks wire format " + version + " and this node speaks " + WIRE_VERSION);
    }
    this.theirs = greeting;
    this.certificate = certificate;
    return proof(self.secrets().getFirst(), dialer);
  }

  /** Checks the other end's proof, and only then believes its greeting. */
  Peer verify(byte[] proof) throws IOException {
    if (self.secrets().stream().noneMatch(s -> MessageDigest.isEqual(proof(s, !dialer), proof))) {
      throw new ProtocolException("it does not hold this cluster's secret");
    }
    Greeting greeting = Greeting.parseFrom(theirs);
    return new Peer(
        greeting.getName(),
        Link.Role.valueOf(greeting.getRole()),
        greeting.getAddress(),
        greeting.hasAffiliation() ? greeting.getAffiliation() : Affiliations.WITHOUT_ID,
        greeting.getProcess());
  }

  /** This end may have joined a cluster since it greeted, and the link must be right for both. */
  boolean admits(Peer peer) {
    return admits(stated, peer) && admits(self.cluster().get(), peer);
  }

  private boolean admits(Affiliation own, Peer peer) {
    return dialer
        ? Affiliations.mayLink(self.role(), own, peer.affiliation())
        : Affiliations.mayLink(peer.role(), peer.affiliation(), own);
  }

  /** Whether a refusal is between two clusters, and not just the end of a canvass. */
  boolean isBetweenMembers(Peer peer) {
    return Affiliations.isMember(stated) && Affiliations.isMember(peer.affiliation());
  }

  private byte[] proof(String secret, boolean byDialer) {
    byte[] label = (byDialer ? "gavel link dialer" : "gavel link listener").getBytes(UTF_8);
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), HMAC));
      for (byte[] part :
          List.of(label, dialer ? ours : theirs, dialer ? theirs : ours, certificate)) {
        mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
