package gavel.cli;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Ends this process with the one that started it, even if that one is killed. */
final class Tether {
  /** For the child's JVM, whose input must be a pipe from its parent. */
  static final String FLAG = "-Dgavel.tethered=true";

  private Tether() {}

  static void watch() {
    if (Boolean.getBoolean("gavel.tethered")) {
      Thread.ofPlatform().name("tether").daemon().start(Tether::haltAtEndOfInput);
    }
  }

  private static void haltAtEndOfInput() {
    try {
      var _ = System.in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
