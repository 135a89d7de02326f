package gavel.ports;

/** Opens links to ledger nodes. */
public interface Network {
  /** Starts connecting to host:port. The listener hears within two seconds how that went. */
  Link dial(String address, Link.Listener listener);
}
