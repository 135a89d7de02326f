package gavel.gateway.fanout;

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
 * @param watched with the version that the client holds of each, the most important first
 * @param id as JSON
 */
public record Join(
    String sale, Map<Topic, Long> watched, Set<Topic> followed, @Nullable String id) {
  public static Join of(Fields message, int mostLots) {
    message.only("type", "token", "sale", "lots", "versions", "follow", "editions", "id");
    String sale = message.id("sale");
    List<String> lots = message.idsOrEmpty("lots", mostLots);
    List<Long> versions = message.numbers("versions", mostLots, 0);
    if (message.has("versions") && versions.size() != lots.size()) {
      throw Problem.invalid("versions must have one number for each of lots");
    }
    Map<Topic, Long> watched = LinkedHashMap.newLinkedHashMap(lots.size() + 1);
    for (int i = 0; i < lots.size(); i++) {
      // A version belongs to one lot, and any may be the current one.
      long version = versions.isEmpty() || lots.get(i).isEmpty() ? 0 : versions.get(i);
      watched.putIfAbsent(Topics.of(sale, lots.get(i)), version);
      if (i == 0 && message.flag("editions")) {
        // Early, since a full lane has room for only a stream's first few.
        watched.put(Topics.editions(sale), 0L);
      }
    }
    if (message.flag("editions")) {
      watched.put(Topics.editions(sale), 0L);
    }
    Set<Topic> followed = new LinkedHashSet<>();
    for (String lot : message.idsOrEmpty("follow", mostLots)) {
      followed.add(Topics.of(sale, Fields.checkId("follow", lot)));
    }
    return new Join(sale, watched, followed, message.has("id") ? message.raw("id") : null);
  }

  /** Call {@link Screen#join} first. */
  public void applyTo(Screen screen) {
    screen.watches.keepOnly(watched.keySet(), followed);
    var refusals = new JoinRefusals();
    boolean started = false;
    for (Map.Entry<Topic, Long> topic : watched.entrySet()) {
      try {
        started |= screen.watches.watchOnce(topic.getKey(), topic.getValue());
      } catch (Problem noRoom) {
        refusals.add(topic.getKey(), noRoom);
      }
    }
    for (Topic lot : followed) {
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
