package gavel.catalogue;

/** A value that cannot be read, or can be read in two ways. The message follows the value. */
final class Unreadable extends Exception {
  Unreadable(String message) {
    super(message, null, false, false);
  }
}
