package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Mixes a catalogue's closing times with groups, withdrawals, re-offers, pauses and ends that staff
 * move. A new lot closes in its turn, and the same file and options undo no end.
 */
class TimetableAndEditsPropertyTest extends ApiFixture {
  private Random random = new Random(0);
  private final List<String> steps = new ArrayList<>();

  /** Each row's number and closing group. */
  private final NavigableMap<Integer, String> rows = new TreeMap<>();

  /** The ids of re-offers, by their rows. */
  private final Map<Integer, String> ids = new HashMap<>();

  /** Since the lots were last laid out: those that may end out of their turn. */
  private final Set<Integer> outOfTurn = new HashSet<>();

  private final Set<Integer> movedByHand = new HashSet<>();

  /** The lots to which the same options may give another end, since their group has changed. */
  private final Set<Integer> regrouped = new HashSet<>();

  private Instant firstClose = Instant.parse("2030-07-01T19:00:00Z");

  /** The options that the rows were last laid out with, or none if they have changed since. */
  private String options = "";

  private boolean triesShortFiles;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("gavel.fuzz", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void lotsCloseInOrderAndMovedEndsStay(int seed) {
    random = new Random(seed);
    String visibility = seed % 3 == 0 ? "draft" : "public";
    put(SALE, admin, "{'title':'T','currency':'GBP','visibility':'" + visibility + "'}").is(201);
    for (int lot = 100; lot <= 700; lot += 100) {
      rows.put(lot, pick(List.of("", "", "", "A", "A", "B", "B")));
    }
    layOut();
    for (int step = 0; step < 25 && ends().size() > 1; step++) {
      int lot = pick(List.copyOf(ends().keySet()));
      switch (random.nextInt(visibility.equals("draft") ? 9 : 12)) {
        case 0 -> layOut();
        case 1 -> putOff();
        case 2, 3 -> repeat();
        case 4, 5 -> add(lot + 1 + random.nextInt(40));
        case 6, 7 -> moveEnd(lot, visibility.equals("draft") && random.nextBoolean() ? -1 : 1);
        case 8 -> ungroup(lot);
        case 9 -> withdraw(lot);
        case 10 -> ids.put(lot, act(lot, "reoffer").json().get("lot").asString());
        default -> pause();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void evenIfNewLotsComeInShortFiles(int seed) {
    triesShortFiles = true;
    lotsCloseInOrderAndMovedEndsStay(seed);
  }

  private void layOut() {
    firstClose = firstClose.plus(Duration.ofDays(1));
    int gap = 1 + random.nextInt(3);
    options = "first_close=" + firstClose + "&gap=" + gap + "m";
    send(options);
    outOfTurn.clear();
    movedByHand.clear();
    regrouped.clear();
    Map<String, Instant> ofGroups = new HashMap<>();
    ends()
        .forEach(
            (lot, end) -> {
              Instant turn = firstClose.plusSeconds(60L * gap * rows.headMap(lot).size());
              Instant due =
                  group(lot).isEmpty() ? turn : ofGroups.computeIfAbsent(group(lot), _ -> turn);
              assertThat(end).as(story(lot)).isEqualTo(due);
              if (!end.equals(turn)) {
                outOfTurn.add(lot);
              }
            });
  }

  private void putOff() {
    firstClose = firstClose.plus(Duration.ofDays(1));
    options = "first_close=" + firstClose;
    var before = ends();
    Reply reply = send(options, rows);
    int first = rows.firstKey();
    if (triesShortFiles
        && reply.status() != 200
        && ids.containsKey(first)
        && movedByHand.contains(first)) {
      // Its row cannot take the first close from a re-offer that has a time of its own.
      assertThat(reply.json().get("errors").toString()).as(story(0)).contains("a time of its own");
      assertThat(ends()).as(story(0)).isEqualTo(before);
      options = "";
      return;
    }
    assertThat(reply.status()).as(story(0)).isEqualTo(200);
    Set<Duration> delays = new HashSet<>();
    ends().forEach((lot, end) -> delays.add(Duration.between(before.get(lot), end)));
    assertThat(delays).as(story(0)).hasSize(1);
  }

  private void repeat() {
    var before = ends();
    before.keySet().removeIf(lot -> regrouped.contains(lot) && !movedByHand.contains(lot));
    send(options);
    var after = ends();
    after.keySet().retainAll(before.keySet());
    assertThat(after).as(story(0)).isEqualTo(before);
  }

  private void add(int lot) {
    if (rows.putIfAbsent(lot, "") != null) {
      return;
    }
    options = "";
    var before = ends();
    if (triesShortFiles) {
      sendShort(lot);
    }
    send(options);
    var after = ends();
    Instant end = Objects.requireNonNull(after.remove(lot));
    assertThat(after).as(story(lot)).isEqualTo(before);
    // It follows the lot before it even to where staff have put that off, or if none is in its
    // turn.
    Integer previous = rows.lowerKey(lot);
    if (movedByHand.contains(previous) || outOfTurn.containsAll(rows.headMap(lot).keySet())) {
      movedByHand.add(lot);
      outOfTurn.add(lot);
    }
    after.keySet().removeAll(outOfTurn);
    assertThat(after.headMap(lot).values()).as(story(lot)).allMatch(end::isAfter);
    if (!outOfTurn.contains(lot)) {
      assertThat(after.tailMap(lot).values()).as(story(lot)).allMatch(end::isBefore);
    }
  }

  private void moveEnd(int lot, int direction) {
    Instant end =
        Objects.requireNonNull(ends().get(lot))
            .plusSeconds(direction * (1_800L + random.nextInt(1_800)));
    steps.add("move " + lot + " to " + end);
    String group = group(lot).isEmpty() ? "" : ",'closing_group':'" + group(lot) + "'";
    put(
            path(lot),
            admin,
            "{'title':'t%s','opening':500,'ends_at':'%s'%s}".formatted(lot, end, group))
        .is(200);
    movedByHand.add(lot);
    outOfTurn.add(lot);
  }

  private void ungroup(int lot) {
    if (ids.containsKey(lot)) {
      return;
    }
    noteRegrouped(lot);
    rows.put(lot, "");
    var before = ends();
    send("");
    assertThat(ends()).as(story(lot)).isEqualTo(before);
  }

  private void withdraw(int lot) {
    noteRegrouped(lot);
    act(lot, "withdraw");
  }

  private void noteRegrouped(int lot) {
    rows.keySet().stream()
        .filter(other -> !group(lot).isEmpty() && group(other).equals(group(lot)))
        .forEach(regrouped::add);
  }

  private void pause() {
    steps.add("pause");
    post(SALE + "/pause", admin, "").is(200);
    ledger.pass(7_000);
    post(SALE + "/resume", admin, "").is(200);
  }

  private Reply act(int lot, String action) {
    steps.add(action + " " + lot);
    return post(path(lot) + "/" + action, admin, "{}").is(200);
  }

  /** Sends a new lot with the row before it and a few others. Only its turn may refuse that. */
  private void sendShort(int lot) {
    var some = new TreeMap<>(rows);
    some.keySet()
        .removeIf(it -> it != lot && !it.equals(rows.lowerKey(lot)) && random.nextInt(4) != 0);
    Reply reply = send("", some);
    if (reply.status() != 200) {
      assertThat(reply.json().get("errors").toString())
          .as(story(lot))
          .contains("would not come after");
    }
  }

  private void send(String query) {
    assertThat(send(query, rows).status()).as(story(0)).isEqualTo(200);
  }

  private Reply send(String query, Map<Integer, String> some) {
    var file = new StringBuilder("Lot,Title,Opening,Closing Group\n");
    some.forEach((lot, group) -> file.append("%s,t%s,5,%s\n".formatted(lot, lot, group)));
    Reply reply = post(SALE + "/catalogue?" + query, admin, file.toString());
    steps.add("import " + some + " " + query + "\n  " + ends() + reply.json().path("errors"));
    return reply;
  }

  /** When the goods of each row end, unless they have been withdrawn. */
  private NavigableMap<Integer, Instant> ends() {
    var ends = new TreeMap<Integer, Instant>();
    for (JsonNode lot : get(SALE + "/lots", admin).json().get("lots")) {
      if (!Set.of("void", "withdrawn").contains(lot.get("status").asString())) {
        ends.put(
            Integer.valueOf(lot.get("title").asString().substring(1)),
            Instant.parse(lot.get("ends_at").asString()));
      }
    }
    return ends;
  }

  private String path(int lot) {
    return SALE + "/lots/" + ids.getOrDefault(lot, "" + lot);
  }

  private String group(int lot) {
    return Objects.requireNonNull(rows.get(lot));
  }

  private String story(int lot) {
    return String.join("\n", steps) + (lot == 0 ? "" : "\nlot " + lot);
  }

  private <T> T pick(List<T> from) {
    return from.get(random.nextInt(from.size()));
  }
}
