package gavel.photos;

import java.io.IOException;

/** A file that cannot be used. The message follows its name, and gives the remedy. */
public final class BadPhotograph extends IOException {
  private static final long serialVersionUID = 1;

  public BadPhotograph(String message) {
    super(message);
  }
}
