package gavel.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.util.Base64URL;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TokenFuzzTest {
  private static final String SECRET = "a secret of more than thirty-two bytes";
  private static final String HEADER = "{\"alg\":\"HS256\",\"typ\":\"JWT\",\"kid\":\"one\"}";
  private static final String CLAIMS =
      """
      {"iss":"gavel","aud":["a"],"sub":"ann","house":"north","role":"bidder","sale":"spring",\
      "iat":1700000000,"exp":9000000000}""";

  private final Damage damage = new Damage();
  private final Tokens tokens = new Tokens(List.of(SECRET));

  @Test
  void aDamagedTokenNamesNobodyElse() throws JOSEException {
    String good = signed(HEADER, CLAIMS);
    Caller ann = tokens.verify(good);
    for (int round = 0; round < Damage.rounds(3_000); round++) {
      verify(damage.text(good)).ifPresent(caller -> assertThat(caller).isEqualTo(ann));
    }
  }

  @Test
  void oddClaimsUnderAGoodSignatureAreReadOrRefused() throws JOSEException {
    int read = 0;
    for (int round = 0; round < Damage.rounds(3_000); round++) {
      String token =
          round % 4 == 0
              ? signed(damage.text(HEADER), CLAIMS)
              : signed(HEADER, damage.text(CLAIMS));
      Optional<Caller> caller = verify(token);
      caller.ifPresent(it -> assertThat(it.role()).isEqualTo(Role.BIDDER));
      read += caller.isPresent() ? 1 : 0;
    }
    assertThat(read).isPositive();
  }

  private Optional<Caller> verify(String token) {
    try {
      return Optional.of(tokens.verify(token));
    } catch (Problem problem) {
      assertThat(problem.status()).as(token).isEqualTo(401);
      return Optional.empty();
    }
  }

  private static String signed(String header, String claims) throws JOSEException {
    String text = Base64URL.encode(header) + "." + Base64URL.encode(claims);
    var signer = new MACSigner(SECRET);
    return text + "." + signer.sign(new JWSHeader(JWSAlgorithm.HS256), text.getBytes(UTF_8));
  }
}
