package gavel.notify;

import gavel.mail.Handover;
import java.io.IOException;

/** One thread's way to hand messages over. */
interface Courier {
  /**
   * Offers a message, within a deadline.
   *
   * @throws IOException if the service is at fault
   */
  Handover deliver(Message message) throws IOException, InterruptedException;

  /** Called when there has been nothing to send for a while. */
  default void rest() {}
}
