package gavel.transport;

import static java.math.BigInteger.ONE;

import io.netty.handler.ssl.SslContextBuilder;
import java.math.BigInteger;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.security.spec.ECFieldFp;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.util.Collection;
import javax.crypto.KeyAgreement;

/**
 * The certificate authority that a cluster secret stands for. Every holder of the secret works out
 * the same key, so nothing is stored or copied, and its certificate can be given to anyone.
 */
public final class Authority {
  /** Enough beyond the curve's 32 that reducing them favours no key. */
  private static final int SEED_BYTES = 48;

  private final KeyPair keys;
  private final X509Certificate certificate;

  private Authority(KeyPair keys) throws GeneralSecurityException {
    this.keys = keys;
    this.certificate = Certificates.authority(keys);
  }

  public static Authority of(String secret) {
    try {
      var parameters = AlgorithmParameters.getInstance("EC");
      parameters.init(new ECGenParameterSpec("secp256r1"));
      ECParameterSpec curve = parameters.getParameterSpec(ECParameterSpec.class);
      var seed = new BigInteger(1, Derivation.of(secret, "gavel authority", SEED_BYTES));
      var scalar = new ECPrivateKeySpec(seed.mod(curve.getOrder().subtract(ONE)).add(ONE), curve);
      return complete(KeyFactory.getInstance("EC").generatePrivate(scalar), curve);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("P-256 is unavailable", e);
    }
  }

  /**
   * The JDK has no call that gives a private key's public one. An agreement with the curve's
   * generator gives its x, and a signature tells which of the two points with that x it is.
   */
  private static Authority complete(PrivateKey key, ECParameterSpec curve)
      throws GeneralSecurityException {
    KeyAgreement agreement = KeyAgreement.getInstance("ECDH");
    agreement.init(key);
    agreement.doPhase(publicKey(curve.getGenerator(), curve), true);
    var x = new BigInteger(1, agreement.generateSecret());
    BigInteger prime = ((ECFieldFp) curve.getCurve().getField()).getP();
    BigInteger square =
        x.pow(3).add(curve.getCurve().getA().multiply(x)).add(curve.getCurve().getB());
    BigInteger y = square.modPow(prime.add(ONE).shiftRight(2), prime);
    var guess = new Authority(new KeyPair(publicKey(new ECPoint(x, y), curve), key));
    try {
      guess.certificate.verify(guess.keys.getPublic());
      return guess;
    } catch (SignatureException otherPoint) {
      return new Authority(new KeyPair(publicKey(new ECPoint(x, prime.subtract(y)), curve), key));
    }
  }

  private static PublicKey publicKey(ECPoint point, ECParameterSpec curve)
      throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePublic(new ECPublicKeySpec(point, curve));
  }

  /** What a client trusts. */
  public X509Certificate certificate() {
    return certificate;
  }

  /** A server with a new key, certified for these host names and IP addresses. */
  public SslContextBuilder server(Collection<String> names) {
    try {
      KeyPair own = Certificates.newKeys();
      return SslContextBuilder.forServer(
          own.getPrivate(), Certificates.server(own.getPublic(), names, keys));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("P-256 is unavailable", e);
    }
  }
}
