package gavel.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import gavel.gateway.json.Problem;
import java.text.ParseException;
import java.util.List;

/**
 * Signs what links carry. Each kind has its own key, so that none can pass for another or for a
 * token.
 */
record Seals(String kind, List<String> tokenSecrets) {
  /** Signs with the first of the secrets. */
  String sign(String text) {
    var signed = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(text));
    try {
      signed.sign(new MACSigner(key(tokenSecrets.getFirst())));
    } catch (JOSEException e) {
      throw new IllegalStateException("HMAC is unavailable", e);
    }
    return signed.serialize();
  }

  /** Reads what any of the secrets signed, or refuses with 401. */
  String open(String text) {
    try {
      JWSObject signed = JWSObject.parse(text);
      for (String secret : tokenSecrets) {
        if (signed.verify(new MACVerifier(key(secret)))) {
          return signed.getPayload().toString();
        }
      }
    } catch (ParseException | JOSEException | RuntimeException _) {
      // Nimbus does not report all malformed input as a ParseException.
    }
    throw Problem.unauthorized("this sign-in link is damaged, or is not this cluster's");
  }

  private String key(String secret) {
    return kind + " " + secret;
  }
}
