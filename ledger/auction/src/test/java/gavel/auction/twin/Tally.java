package gavel.auction.twin;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.Command.BodyCase;
import gavel.protocol.auction.CommandOrBuilder;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum.Action;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Which commands and rostrum actions have been drawn in each kind of sale, and which accepted. */
final class Tally {
  private final Set<String> drawn = new HashSet<>();
  private final Set<String> accepted = new HashSet<>();

  static String name(CommandOrBuilder command) {
    return command.hasRostrum()
        ? "ROSTRUM " + command.getRostrum().getAction()
        : command.getBodyCase().name();
  }

  void add(Twin.Kind kind, Command command, Result result) {
    drawn.add(kind + " " + name(command));
    // Only a recovery holds charges for staff to release.
    if (!result.hasRefusal() || command.hasRelease()) {
      accepted.add(name(command));
    }
  }

  /** It goes by the protocol's own lists, so a new command fails here until it is drawn. */
  void assertAllDrawn() {
    List<String> all =
        Stream.concat(
                EnumSet.complementOf(
                        EnumSet.of(BodyCase.BODY_NOT_SET, BodyCase.OWNER, BodyCase.ROSTRUM))
                    .stream()
                    .map(BodyCase::name),
                EnumSet.complementOf(EnumSet.of(Action.UNRECOGNIZED)).stream()
                    .map(action -> "ROSTRUM " + action))
            .toList();
    assertThat(accepted).containsAll(all);
    for (Twin.Kind kind : Twin.Kind.values()) {
      assertThat(drawn).containsAll(all.stream().map(name -> kind + " " + name).toList());
    }
  }
}
