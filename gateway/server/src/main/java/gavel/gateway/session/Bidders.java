package gavel.gateway.session;

import gavel.gateway.admission.TokenBucket;
import gavel.gateway.fanout.Screen;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bidders who are signed in on one lane, and their screens. */
final class Bidders {
  /** A bidder's name means something only within a house. */
  record Id(String house, String name) {}

  /** One bidder's screens share an allowance, so that opening more gains a flood nothing. */
  record Bidder(Id id, TokenBucket bucket, List<Screen> screens) {}

  private final Map<Id, Bidder> signedIn = new HashMap<>();

  Bidder signIn(Id id, Screen screen, long now) {
    Bidder bidder =
        signedIn.computeIfAbsent(
            id, _ -> new Bidder(id, new TokenBucket(TokenBucket.BIDDER, now), new ArrayList<>(1)));
    bidder.screens().add(screen);
    return bidder;
  }

  void signOut(Bidder bidder, Screen screen) {
    bidder.screens().remove(screen);
    if (bidder.screens().isEmpty()) {
      signedIn.remove(bidder.id());
    }
  }

  List<Screen> screensOf(Id id) {
    Bidder bidder = signedIn.get(id);
    return bidder == null ? List.of() : bidder.screens();
  }
}
