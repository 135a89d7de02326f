package gavel.gateway.fanout;

import gavel.auction.state.Editions;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.wire.Topic;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@code join} message: all that a client wants to hear of one sale.
 *
 * @param watched lots as topics name them, with the version that the client holds of each, the most
 *     important first
 * @param id as JSON
 */
public record Join(
    String sale, Map<String, Long> watched, Set<String> followed, @Nullable String id) {
  public static Join of(Fields message, int mostLots) {
    message.only("type", "token", "sale", "lots", "versions", "follow", "editions", "id");
    String sale = message.id("sale");
    List<String> lots = message.idsOrEmpty("lots", mostLots);
    List<Long> versions = message.numbers("versions", mostLots, 0);
    if (message.has("versions") && versions.size() != lots.size()) {
      throw Problem.invalid("versions must have one number for each of lots");
    }
    Map<String, Long> watched = LinkedHashMap.newLinkedHashMap(lots.size() + 1);
    for (int i = 0; i < lots.size(); i++) {
      // A version belongs to one lot, and any may be the current one.
      long version = versions.isEmpty() || lots.get(i).isEmpty() ? 0 : versions.get(i);
      watched.putIfAbsent(lots.get(i), version);
      if (i == 0 && message.flag("editions")) {
        // Early, since a full lane has room for only a stream's first few.
        watched.put(Editions.TOPIC, 0L);
      }
    }
    if (message.flag("editions")) {
      watched.put(Editions.TOPIC, 0L);
    }
    Set<String> followed = new LinkedHashSet<>();
    for (String lot : message.idsOrEmpty("follow", mostLots)) {
      followed.add(Fields.checkId("follow", lot));
    }
    return new Join(sale, watched, followed, message.has("id") ? message.raw("id") : null);
  }

  /** Call {@link Screen#join} first. */
  public void applyTo(Screen screen) {
    screen.watches.keepOnly(sale, watched.keySet(), followed);
    screen.plain.expect(watched.size());
    var refusals = new JoinRefusals();
    boolean started = false;
    for (Map.Entry<String, Long> lot : watched.entrySet()) {
      try {
        started |= screen.watches.watchOnce(sale, lot.getKey(), lot.getValue());
      } catch (Problem noRoom) {
        refusals.add(Topics.of(sale, lot.getKey()), noRoom);
      }
    }
    for (String name : followed) {
      Topic lot = Topics.of(sale, name);
      if (!screen.watches.followOnce(lot)) {
        refusals.add(lot, JoinRefusals.noRoom());
      }
    }
    screen.refuse(refusals);
    if (id != null) {
      screen.pongJoin(id, started || !refusals.isEmpty());
    }
  }
}
