package gavel.cli;

import java.io.IOException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "ca",
    description = "Prints the certificates with which clients can trust the cluster's own TLS.")
final class CaCommand implements Callable<Integer> {
  @Mixin SecretsSource secrets;

  @Override
  public Integer call() throws IOException, CertificateEncodingException {
    Base64.Encoder pem = Base64.getMimeEncoder(64, new byte[] {'\n'});
    for (X509Certificate authority : secrets.read().authorities()) {
      System.out.printf(
          "-----BEGIN CERTIFICATE-----%n%s%n-----END CERTIFICATE-----%n",
          pem.encodeToString(authority.getEncoded()));
    }
    return 0;
  }
}
