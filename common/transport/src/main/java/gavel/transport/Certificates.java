package gavel.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.IDN;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;

/**
 * Wraps P-256 keys in the smallest certificates of RFC 5280, which never expire. The JDK has no
 * public way to, and loading a library that does would add about 0.3 s to a node's restart.
 */
final class Certificates {
  private static final int BOOLEAN = 0x01;
  private static final int INTEGER = 0x02;
  private static final int BIT_STRING = 0x03;
  private static final int OCTET_STRING = 0x04;
  private static final int OBJECT_ID = 0x06;
  private static final int UTF8_STRING = 0x0c;
  private static final int UTC_TIME = 0x17;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;
  private static final int SET = 0x31;
  private static final int KEY_ID = 0x80;
  private static final int DNS_NAME = 0x82;
  private static final int IP_ADDRESS = 0x87;
  private static final int VERSION = 0xa0;
  private static final int EXTENSIONS = 0xa3;

  private static final String COMMON_NAME = "550403";
  private static final String SUBJECT_KEY_ID = "551d0e";
  private static final String KEY_USAGE = "551d0f";
  private static final String ALTERNATIVE_NAMES = "551d11";
  private static final String BASIC_CONSTRAINTS = "551d13";
  private static final String AUTHORITY_KEY_ID = "551d23";
  private static final String EXTENDED_KEY_USAGE = "551d25";
  private static final String SERVER_AUTHENTICATION = "2b06010505070301";
  private static final String ECDSA_WITH_SHA256 = "2a8648ce3d040302";

  private static final byte[] TRUE = der(BOOLEAN, new byte[] {-1});
  private static final byte[] SIGNS_CERTIFICATES = der(BIT_STRING, new byte[] {2, 0b100});

  private Certificates() {}

  static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  /** Self-signed, and able to certify servers but no further authority. */
  static X509Certificate authority(KeyPair keys) throws GeneralSecurityException {
    return sign(
        keys.getPublic(),
        keys,
        critical(BASIC_CONSTRAINTS, der(SEQUENCE, TRUE, der(INTEGER, new byte[] {0}))),
        critical(KEY_USAGE, SIGNS_CERTIFICATES),
        extension(SUBJECT_KEY_ID, der(OCTET_STRING, id(keys.getPublic()))));
  }

  static X509Certificate server(PublicKey key, Collection<String> names, KeyPair issuer)
      throws GeneralSecurityException {
    byte[][] encoded = names.stream().map(Certificates::alternativeName).toArray(byte[][]::new);
    return sign(
        key,
        issuer,
        extension(ALTERNATIVE_NAMES, der(SEQUENCE, encoded)),
        extension(EXTENDED_KEY_USAGE, der(SEQUENCE, objectId(SERVER_AUTHENTICATION))),
        extension(AUTHORITY_KEY_ID, der(SEQUENCE, der(KEY_ID, id(issuer.getPublic())))));
  }

  private static byte[] alternativeName(String name) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(name);
    return address != null ? der(IP_ADDRESS, address) : text(DNS_NAME, IDN.toASCII(name));
  }

  private static X509Certificate sign(PublicKey key, KeyPair issuer, byte[]... extensions)
      throws GeneralSecurityException {
    byte[] algorithm = der(SEQUENCE, objectId(ECDSA_WITH_SHA256));
    byte[] positive = {1};
    byte[] body =
        der(
            SEQUENCE,
            der(VERSION, der(INTEGER, new byte[] {2})),
            der(INTEGER, positive, id(key)),
            algorithm,
            name(issuer.getPublic()),
            der(
                SEQUENCE,
                text(UTC_TIME, "700101000000Z"),
                text(GENERALIZED_TIME, "99991231235959Z")),
            name(key),
            key.getEncoded(),
            der(EXTENSIONS, der(SEQUENCE, extensions)));

    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(issuer.getPrivate());
    signer.update(body);
    byte[] noUnusedBits = {0};
    byte[] whole = der(SEQUENCE, body, algorithm, der(BIT_STRING, noUnusedBits, signer.sign()));
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(whole));
  }

  /** Each key has its own name, so that a client can trust an old and a new authority at once. */
  private static byte[] name(PublicKey key) throws GeneralSecurityException {
    byte[] text = text(UTF8_STRING, "Gavel " + HexFormat.of().formatHex(id(key)));
    return der(SEQUENCE, der(SET, der(SEQUENCE, objectId(COMMON_NAME), text)));
  }

  private static byte[] id(PublicKey key) throws GeneralSecurityException {
    return Arrays.copyOf(MessageDigest.getInstance("SHA-256").digest(key.getEncoded()), 12);
  }

  private static byte[] extension(String id, byte[] value) {
    return der(SEQUENCE, objectId(id), der(OCTET_STRING, value));
  }

  private static byte[] critical(String id, byte[] value) {
    return der(SEQUENCE, objectId(id), TRUE, der(OCTET_STRING, value));
  }

  private static byte[] objectId(String hex) {
    return der(OBJECT_ID, HexFormat.of().parseHex(hex));
  }

  private static byte[] text(int tag, String text) {
    return der(tag, text.getBytes(US_ASCII));
  }

  /** A tag, a length under 65,536, and the parts. */
  private static byte[] der(int tag, byte[]... parts) {
    int length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    var out = new ByteArrayOutputStream();
    out.write(tag);
    if (length > 0xff) {
      out.write(0x82);
      out.write(length >> 8);
    } else if (length > 0x7f) {
      out.write(0x81);
    }
    out.write(length);
    for (byte[] part : parts) {
      out.writeBytes(part);
    }
    return out.toByteArray();
  }
}
