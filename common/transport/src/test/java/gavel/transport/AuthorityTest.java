package gavel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class AuthorityTest {
  /** Repeated because half of all keys have the other y, and the length of a signature varies. */
  @RepeatedTest(40)
  void everyHolderOfASecretGetsTheSameAuthority(RepetitionInfo run)
      throws GeneralSecurityException {
    String secret = "secret " + run.getCurrentRepetition();
    X509Certificate here = Authority.of(secret).certificate();
    X509Certificate there = Authority.of(secret).certificate();
    here.verify(there.getPublicKey());
    here.checkValidity();
    assertThat(here.getTBSCertificate()).isEqualTo(there.getTBSCertificate());
    assertThat(here.getBasicConstraints()).isZero();
    assertThat(Authority.of(secret + "!").certificate().getSubjectX500Principal())
        .isNotEqualTo(here.getSubjectX500Principal());
  }

  /** Operators keep its certificate, so no later version may derive another. OpenSSL agrees. */
  @Test
  void theDerivationIsFixed() {
    byte[] key = Authority.of("secret").certificate().getPublicKey().getEncoded();
    assertThat(HexFormat.of().formatHex(key))
        .endsWith(
            "f09c31232043dbfb8976f8ddd5c5ea7d090ca67ec32acbf03df0757eddec1299"
                + "dec5af8efc2f3a2e83751e78b8710cc05af5c5dbf01244e2fa8f3ae19aca4d6a");
  }
}
