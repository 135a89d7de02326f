package gavel.gateway.session;

import gavel.gateway.fanout.Priority;
import gavel.gateway.fanout.Screen;
import gavel.routing.Invitations;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The streams at a broadcaster that may bid in the sale which they have joined. Each is told while
 * it must bid through a gateway. A client assumes that it need not, so most are told nothing.
 */
final class Invitees {
  private final Invitations invitations;
  private final Map<String, Audience> bySale = new HashMap<>();

  private static final class Audience {
    final String sale;
    final Set<Screen> screens = new LinkedHashSet<>();

    Audience(String sale) {
      this.sale = sale;
    }
  }

  /** One stream's part in this. */
  final class Seat {
    private final Screen screen;
    private @Nullable Audience audience;

    /** If so, its client may still hold what it was told then. */
    private boolean hasSat;

    Seat(Screen screen) {
      this.screen = screen;
    }

    /**
     * @param sale the one in which the stream can now bid, if any
     */
    void take(@Nullable String sale) {
      Audience before = audience;
      if (before != null && before.sale.equals(sale)) {
        return;
      }
      if (before != null && before.screens.remove(screen) && before.screens.isEmpty()) {
        bySale.remove(before.sale);
        invitations.unwant(before.sale);
      }
      audience = sale == null ? null : enter(sale);
    }

    boolean isTaken() {
      return audience != null;
    }

    boolean mayBid(String sale) {
      return audience != null && audience.sale.equals(sale) && invitations.covers(sale);
    }

    private Audience enter(String sale) {
      Audience entered = bySale.computeIfAbsent(sale, Audience::new);
      if (entered.screens.isEmpty()) {
        invitations.want(sale);
      }
      entered.screens.add(screen);
      boolean isOpen = invitations.isOpen(sale);
      if (!isOpen || hasSat) {
        screen.send(Messages.bidding(sale, isOpen), Priority.FIRST);
      }
      hasSat = true;
      return entered;
    }
  }

  Invitees(Invitations invitations) {
    this.invitations = invitations;
    invitations.onChange(this::tell);
  }

  /** Only a withdrawal is urgent, and even that must not hold up the lane's heartbeats. */
  private void tell(String sale) {
    Audience audience = bySale.get(sale);
    if (audience != null) {
      boolean isOpen = invitations.isOpen(sale);
      byte[] message = Messages.bidding(sale, isOpen);
      Priority priority = isOpen ? Priority.IN_ORDER : Priority.BRIEF;
      List.copyOf(audience.screens).forEach(screen -> screen.send(message, priority));
    }
  }
}
