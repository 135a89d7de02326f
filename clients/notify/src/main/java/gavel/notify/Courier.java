package gavel.notify;

import java.io.IOException;

/** One thread's way to hand messages over. */
interface Courier {
  /**
   * Returns false if this one is refused for good.
   *
   * @throws IOException if it should be tried again
   */
  boolean deliver(Message message) throws IOException, InterruptedException;

  /** Called when there has been nothing to send for a while. */
  default void rest() {}
}
