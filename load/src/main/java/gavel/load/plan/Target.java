package gavel.load.plan;

import java.net.URI;
import java.util.List;

/** The cluster under test, as any outside client knows it. */
public record Target(List<URI> gateways, String staffToken, URI accounts) {
  public Target {
    for (URI gateway : gateways) {
      if (!"http".equals(gateway.getScheme()) || gateway.getHost() == null) {
        throw new IllegalArgumentException(gateway + " is not of the form http://HOST:PORT");
      }
    }
  }

  /** Leaves the token out. */
  @Override
  public String toString() {
    return gateways.toString();
  }
}
