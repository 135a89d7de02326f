package gavel.transport;

import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.handshake.Greeting;
import gavel.protocol.wire.Message;

/**
 * Refuses, on one link, a program that is too old to run beside this one. All releases up to 0.4.0
 * greet alike, so those are told apart by their first messages.
 */
final class ReleaseCheck {
  /** In place of a greeting. A program of 0.4.0 logs that the wire formats differ, and hangs up. */
  static final Greeting REFUSAL =
      Greeting.newBuilder().setVersion(Handshake.WIRE_VERSION + 1).build();

  static final String LEFT_BEHIND =
      "it runs Gavel %s or earlier, and this cluster has begun format %d; upgrade it"
          .formatted(Release.PREVIOUS, Release.FORMAT);

  static final String TOO_OLD =
      "it runs a release before %1$s; upgrade the cluster to %1$s first, or stop all of it to upgrade"
          .formatted(Release.PREVIOUS);

  private enum Verdict {
    UNKNOWN,
    RECENT,
    TOO_OLD
  }

  private int format = 3;
  private Verdict verdict = Verdict.UNKNOWN;

  void greeted(Greeting greeting) {
    if (greeting.getFormat() != 0) {
      format = greeting.getFormat();
      verdict = Verdict.RECENT;
    }
  }

  int format() {
    return format;
  }

  /** Whether the peer's next message may be delivered. */
  boolean passes(Link.Role role, Message message) {
    if (verdict == Verdict.UNKNOWN) {
      verdict = judge(role, message);
    }
    return !isTooOld();
  }

  boolean isTooOld() {
    return verdict == Verdict.TOO_OLD;
  }

  private static Verdict judge(Link.Role role, Message message) {
    return switch (role) {
      // Since 0.4.0, it begins with a peer heartbeat to a ledger, and with its list of ledgers, if
      // any, to a gateway.
      // Only to a tool does it begin with an answer.
      case LEDGER ->
          switch (message.getBodyCase()) {
            case PEER_HEARTBEAT ->
                recentIf(message.getPeerHeartbeat().getFormat() >= 3);
            case LEDGER_LIST, BODY_NOT_SET -> Verdict.RECENT;
            default -> message.getControl().hasAnswer() ? Verdict.UNKNOWN : Verdict.TOO_OLD;
          };
      // Since 0.4.0, it dates its watermarks, and sends one before any request.
      case GATEWAY ->
          message.hasWatermark() || message.hasRequest()
              ? recentIf(message.getWatermark().hasSentAt())
              : Verdict.UNKNOWN;
      case TOOL -> Verdict.RECENT;
    };
  }

  private static Verdict recentIf(boolean recent) {
    return recent ? Verdict.RECENT : Verdict.TOO_OLD;
  }
}
