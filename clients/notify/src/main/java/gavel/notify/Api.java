package gavel.notify;

import java.io.IOException;
import tools.jackson.databind.JsonNode;

/** A house's HTTP interface, as a viewer reads it. Many threads call it at once. */
public interface Api {
  /**
   * The answer, or a missing node for what does not exist or has been deleted.
   *
   * @throws IOException if there is none just now
   */
  JsonNode get(String path) throws IOException;

  /** The page of the feed after a cursor of any length. It waits a few seconds for an event. */
  JsonNode events(String after) throws IOException;
}
