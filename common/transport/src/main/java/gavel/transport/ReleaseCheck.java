package gavel.transport;

import gavel.ports.Release;
import gavel.protocol.handshake.Greeting;

/** How a link refuses a program that is too old to run beside this one. */
final class ReleaseCheck {
  /** In place of a greeting. Every release logs that the wire formats differ, and hangs up. */
  static final Greeting REFUSAL =
      Greeting.newBuilder().setVersion(Handshake.WIRE_VERSION + 1).build();

  static final String LEFT_BEHIND =
      "it runs Gavel %s, and this cluster has begun format %d; upgrade it"
          .formatted(Release.PREVIOUS, Release.FORMAT);

  static final String TOO_OLD =
      "it runs a release before %1$s; upgrade the cluster to %1$s first, or stop all of it to upgrade"
          .formatted(Release.PREVIOUS);

  private ReleaseCheck() {}
}
