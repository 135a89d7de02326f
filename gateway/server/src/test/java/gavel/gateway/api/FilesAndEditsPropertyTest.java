package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Mixes edits by hand with old, corrected and partial files. An edit is lost only to a file that
 * comes after one which agreed with it, and a dry run names exactly what the import then changes.
 */
class FilesAndEditsPropertyTest extends ApiFixture {
  private static final List<String> OF_LOTS =
      List.of("title", "opening", "reserve", "description", "consignor");
  private static final List<String> OF_BIDDERS = List.of("name", "email", "limit", "consignor");
  private static final Set<String> AMOUNTS = Set.of("opening", "reserve", "limit");
  private static final List<String> IDS = List.of("a", "b");

  private Random random = new Random(0);
  private boolean ofLots;
  private List<String> fields = List.of();

  /** Each is keyed by an id and a field. */
  private final Set<String> edited = new HashSet<>();

  private final Map<String, Set<String>> outdated = new HashMap<>();
  private final Map<String, String> lastCells = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noEditIsLostUnannounced(int seed) {
    random = new Random(seed);
    ofLots = seed % 2 == 0;
    fields = ofLots ? OF_LOTS : OF_BIDDERS;
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    var first = new TreeMap<String, String>();
    IDS.forEach(id -> fields.forEach(field -> first.put(id + " " + field, value(field))));
    send(first, fields, "").is(200);
    lastCells.putAll(first);
    List<Map<String, String>> files = new ArrayList<>(List.of(first));
    int saved = 0;
    for (int step = 0; step < 40; step++) {
      String id = pick(IDS);
      String field = pick(fields);
      int move = random.nextInt(5);
      if (move == 0) {
        edit(id, field);
        continue;
      }
      var file = new TreeMap<>(move == 1 ? state() : move == 2 ? pick(files) : files.getLast());
      if (move == 4) {
        file.put(id + " " + field, value(field));
      }
      files.add(file);
      saved += check(file) ? 1 : 0;
    }
    assertThat(saved).isPositive();
  }

  private boolean check(Map<String, String> file) {
    List<String> columns =
        fields.stream()
            .filter(field -> random.nextInt(4) > 0 || OF_LOTS.subList(0, 2).contains(field))
            .toList();
    String keep = ofLots ? "edits=keep&same_goods=true" : "edits=keep";
    String choice = random.nextInt(3) == 0 ? keep : "edits=";
    Map<String, String> before = state();
    Reply dry = send(file, columns, choice + "&dry_run=true");
    Reply real = send(file, columns, choice);
    Map<String, String> after = state();
    if (real.json().has("errors")) {
      assertThat(choice).isEqualTo("edits=");
      assertThat(dry.text()).isEqualTo(real.text());
      assertThat(after).isEqualTo(before);
      return false;
    }
    List<String> named =
        dry.is(200)
            .json()
            .get("changes")
            .valueStream()
            .map(change -> change.get("id").asString() + " " + change.get("field").asString())
            .toList();
    int leftOut = 0;
    for (String key : file.keySet()) {
      String cell = file.get(key);
      boolean listed = columns.contains(key.split(" ", 0)[1]);
      boolean changed = !Objects.equals(after.get(key), before.get(key));
      assertThat(named.contains(key)).as(key).isEqualTo(changed);
      if (changed) {
        assertThat(listed).isTrue();
        assertThat(after.get(key)).isEqualTo(cell);
        assertThat(edited).doesNotContain(key);
        assertThat(outdated.getOrDefault(key, Set.of())).doesNotContain(cell);
      }
      if (listed && cell.equals(after.get(key))) {
        edited.remove(key);
      } else if (listed) {
        leftOut++;
      }
      if (listed) {
        lastCells.put(key, cell);
      }
    }
    assertThat(real.json().path("kept_edits").asInt(0)).isEqualTo(leftOut);
    return true;
  }

  /** Gives a value that no file has had, so that no coincidence hides the edit. */
  private void edit(String id, String field) {
    String key = id + " " + field;
    Map<String, String> now = state();
    if (Objects.equals(now.get(key), lastCells.get(key))) {
      outdated.computeIfAbsent(key, _ -> new HashSet<>()).add(now.get(key));
    }
    now.put(key, value(field));
    var body = new StringJoiner(",", "{", "}");
    for (String each : fields) {
      String form = AMOUNTS.contains(each) ? "'%s':%s00" : "'%s':'%s'";
      body.add(form.formatted(each, now.get(id + " " + each)));
    }
    put(SALE + (ofLots ? "/lots/" : "/bidders/") + id, admin, body.toString()).is(200);
    edited.add(key);
  }

  private Map<String, String> state() {
    var state = new TreeMap<String, String>();
    for (String id : IDS) {
      JsonNode it =
          get(SALE + (ofLots ? "/lots/" + id + "/entry" : "/bidders/" + id), admin).json();
      for (String field : fields) {
        JsonNode value = it.get(field);
        state.put(
            id + " " + field,
            AMOUNTS.contains(field) ? "" + value.asLong() / 100 : value.asString());
      }
    }
    return state;
  }

  private Reply send(Map<String, String> file, List<String> columns, String query) {
    var text = new StringBuilder(ofLots ? "Lot" : "Bidder");
    columns.forEach(field -> text.append(';').append(field));
    for (String id : IDS) {
      text.append('\n').append(id);
      columns.forEach(field -> text.append(';').append(file.get(id + " " + field)));
    }
    return post(SALE + (ofLots ? "/catalogue?" : "/bidders/import?") + query, admin, text + "\n");
  }

  private String value(String field) {
    return (AMOUNTS.contains(field) ? "" : "t") + (1 + random.nextInt(1_000_000));
  }

  private <T> T pick(List<T> from) {
    return from.get(random.nextInt(from.size()));
  }
}
