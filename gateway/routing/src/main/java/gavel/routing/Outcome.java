package gavel.routing;

/** How a request ended. */
public sealed interface Outcome<T> {
  /** The shard's owner answered. */
  record Done<T>(T value) implements Outcome<T> {}

  /** There is no answer to give. */
  record Failed<T>(Failure why) implements Outcome<T> {}
}
