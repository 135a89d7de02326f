package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Region;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks ledger nodes where sales live, with one question at a time for each sale. "No such sale" is
 * never cached, and answers only calls made before it was asked: the sale may be created any time.
 */
final class Locator {
  static final int MAX_LOOKUPS = 1024;

  private static final int ATTEMPT_BITS = 28;

  /** Hears the answers. */
  interface Listener {
    void found(String sale, int shard, List<Node> replicas, List<Call> waiting);

    void refused(Call call, Failure why);
  }

  /** One that names a house also places the sale, and has it listed for that house. */
  private record Question(String sale, @Nullable String house, List<String> home) {}

  private static final class Lookup {
    final Question question;
    final long serial;
    final List<Call> waiting = new ArrayList<>();
    long attempts;
    long retryAt = Long.MIN_VALUE;
    String salt = "";

    Lookup(Question question, long serial) {
      this.question = question;
      this.serial = serial;
    }
  }

  private final Loop loop;
  private final LedgerLinks ledgers;
  private final Listener listener;
  private final Map<Question, Lookup> open = new LinkedHashMap<>();
  private final Map<Long, Lookup> bySerial = new HashMap<>();
  private long serials;

  Locator(Loop loop, LedgerLinks ledgers, Listener listener) {
    this.loop = loop;
    this.ledgers = ledgers;
    this.listener = listener;
  }

  boolean hasRoomFor(Call call) {
    // A bid that is turned away here has no shard to give its time back.
    return call.isBid
        || open.size() < MAX_LOOKUPS
        || open.containsKey(new Question(call.sale, call.house, call.home));
  }

  void locate(Call call) {
    Lookup lookup = lookupOf(new Question(call.sale, call.house, call.home));
    call.firstLookup = lookup.attempts + 1;
    lookup.waiting.add(call);
    if (lookup.salt.isEmpty()) {
      lookup.salt = call.salt;
    }
    if (lookup.attempts == 0) {
      ask(lookup);
    }
  }

  /** Asks once more about a known sale, because its shard's replicas may have moved. */
  void relocate(String sale) {
    var question = new Question(sale, null, List.of());
    if (!open.containsKey(question)) {
      ask(lookupOf(question));
    }
  }

  void answered(Located answer) {
    Lookup lookup = bySerial.get(answer.getId() >>> ATTEMPT_BITS);
    if (lookup == null) {
      return;
    }
    switch (answer.getStatus()) {
      case FOUND -> {
        end(lookup);
        listener.found(
            lookup.question.sale(), answer.getShard(), answer.getReplicasList(), lookup.waiting);
      }
      case NO_SUCH_SALE -> refused(lookup, answer, Failure.NO_SUCH_SALE);
      case UNAVAILABLE, UNRECOGNIZED -> {
        switch (answer.getRefusal()) {
          case "recovering" -> refused(lookup, answer, Failure.RECOVERING);
          case "upgrading" -> refused(lookup, answer, Failure.UPGRADING);
          case "no_place_at_home" -> refused(lookup, answer, Failure.NO_PLACE_AT_HOME);
          case "placed_elsewhere" -> refused(lookup, answer, Failure.PLACED_ELSEWHERE);
          case "too_large" -> refused(lookup, answer, Failure.NO_ROOM);
          default -> lookup.retryAt = Long.MIN_VALUE;
        }
      }
    }
  }

  void tick() {
    for (Lookup lookup : List.copyOf(open.values())) {
      if (loop.millis() >= lookup.retryAt) {
        askAgain(lookup);
      }
    }
  }

  private void refused(Lookup lookup, Located answer, Failure why) {
    long attempt = answer.getId() & ((1L << ATTEMPT_BITS) - 1);
    // A copy, because a caller that hears the answer may ask again at once.
    for (Call call : List.copyOf(lookup.waiting)) {
      if (call.firstLookup <= attempt && (call.house == null || why != Failure.NO_SUCH_SALE)) {
        listener.refused(call, why);
      }
    }
    if (attempt == lookup.attempts) {
      askAgain(lookup);
    }
  }

  private void askAgain(Lookup lookup) {
    lookup.waiting.removeIf(call -> call.finished);
    if (lookup.waiting.isEmpty()) {
      end(lookup);
    } else {
      ask(lookup);
    }
  }

  private void ask(Lookup lookup) {
    Link link = ledgers.next();
    if (link == null) {
      return;
    }
    if (!lookup.question.home().isEmpty() && link.peerFormat() < Region.FORMAT) {
      // It would place the sale anywhere.
      end(lookup);
      lookup.waiting.forEach(call -> listener.refused(call, Failure.UPGRADING));
      return;
    }
    lookup.retryAt = loop.millis() + Deadlines.LOCATE_AGAIN;
    Locate.Builder locate =
        Locate.newBuilder()
            .setId(lookup.serial << ATTEMPT_BITS | ++lookup.attempts)
            .setSale(lookup.question.sale());
    if (lookup.question.house() != null) {
      locate.setPlace(true).setHouse(lookup.question.house()).addAllHome(lookup.question.home());
      locate.setSalt(lookup.salt);
    }
    link.send(Message.newBuilder().setLocate(locate).build());
  }

  private Lookup lookupOf(Question question) {
    Lookup lookup = open.get(question);
    if (lookup == null) {
      lookup = new Lookup(question, ++serials);
      open.put(question, lookup);
      bySerial.put(lookup.serial, lookup);
    }
    return lookup;
  }

  private void end(Lookup lookup) {
    open.remove(lookup.question);
    bySerial.remove(lookup.serial);
  }
}
