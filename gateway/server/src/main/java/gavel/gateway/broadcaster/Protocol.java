package gavel.gateway.broadcaster;

/** What a {@link ClientSocket} speaks: first HTTP, and after an upgrade the stream. */
interface Protocol {
  /** Acts on input, and returns how many bytes it took. The rest comes again, with what follows. */
  int receive(byte[] input);

  /** Whether its next input is likely to be a pong that the sweep waits for. */
  boolean isTimed();

  /** Its socket holds more or less than it did, of input or of output. */
  void heldBytesChanged();

  /** Its socket has taken all that it was blocked with. */
  void drained();

  void closed();
}
