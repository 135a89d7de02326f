package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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
 * Staff renumber, swap, re-offer, edit and clear lots, while their spreadsheet lags behind. No cell
 * reaches other goods than those of its row, no edit is lost, and a file that has caught up with
 * the numbers is taken. The test knows goods by their description, which nothing changes.
 */
class MovedGoodsPropertyTest extends ApiFixture {
  private static final String TERMS =
      "{'title':'T','currency':'GBP','kind':'live','visibility':'%s'}";
  private static final List<String> GOODS = List.of("oak", "elm", "ash");
  private static final List<String> FIELDS = List.of("reserve", "consignor", "condition");

  private Random random = new Random(0);
  private boolean shareATitle;
  private final List<String> steps = new ArrayList<>();

  /** This, a file and the sale's state are all keyed by goods and a field, or "lot". */
  private final Set<String> edited = new HashSet<>();

  private final Map<String, String> lastFile = new TreeMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("gavel.fuzz", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void cellsAndEditsStayWithTheirGoods(int seed) {
    random = new Random(seed);
    shareATitle = seed % 2 == 1;
    put(SALE, admin, TERMS.formatted("draft")).is(201);
    var sheet = new TreeMap<String, String>();
    for (String goods : GOODS) {
      sheet.put(goods + " lot", "" + (GOODS.indexOf(goods) + 1));
      FIELDS.forEach(field -> sheet.put(goods + " " + field, valueOrBlank()));
    }
    send(sheet, "").is(200);
    List<Map<String, String>> copies = new ArrayList<>();
    for (int step = 0; step < 50; step++) {
      copies.add(Map.copyOf(sheet));
      String goods = pick(GOODS);
      if (step == 30) {
        put(SALE, admin, TERMS.formatted("public")).is(200);
      }
      switch (random.nextInt(8)) {
        case 0 -> move(goods, step < 30);
        case 1 -> edit(goods, pick(FIELDS));
        case 2 -> sheet.put(goods + " " + pick(FIELDS), value());
        case 3 -> GOODS.forEach(each -> sheet.put(each + " lot", number(each)));
        case 4 -> check(pick(copies));
        case 5 -> {
          if (swapByFile(sheet, goods, pick(GOODS))) {
            // An older copy would be as good a reason to swap them back.
            copies.clear();
          }
        }
        default -> check(sheet);
      }
    }
  }

  /** Returns whether the sale took the swap. If not, the sheet gets its numbers back. */
  private boolean swapByFile(Map<String, String> sheet, String one, String other) {
    var file = new TreeMap<>(sheet);
    GOODS.forEach(each -> file.put(each + " lot", number(each)));
    file.put(one + " lot", number(other));
    file.put(other + " lot", number(one));
    boolean taken = checkValues(file, "");
    if (taken) {
      sheet.putAll(file);
    }
    return taken;
  }

  private void move(String goods, boolean draft) {
    String from = number(goods);
    if (!draft) {
      steps.add("re-offer " + from);
      String body = "{'carry_bids':%s}".formatted(random.nextBoolean());
      post(SALE + "/lots/" + from + "/reoffer", admin, body).is(200);
      return;
    }
    String to = "" + (1 + random.nextInt(4));
    renumber(from, "9");
    if (get(SALE + "/lots/" + to, admin).status() == 200) {
      renumber(to, from);
    }
    renumber("9", to);
  }

  private void renumber(String from, String to) {
    steps.add("renumber " + from + " as " + to);
    post(SALE + "/lots/" + from + "/renumber", admin, "{'new_lot':'" + to + "'}").is(200);
  }

  private void edit(String goods, String field) {
    String key = goods + " " + field;
    Map<String, String> now = state();
    String value = valueOrBlank();
    if (value.equals(now.put(key, value))) {
      return;
    }
    steps.add("edit " + key + "=" + value);
    edited.add(key);
    String lot = SALE + "/lots/" + number(goods);
    if (field.equals("reserve") && value.isEmpty()) {
      post(lot + "/reserve", admin, "{'reserve':0}").is(200);
      return;
    }
    var body = new StringJoiner(",", "{", "}");
    body.add("'title':'%s','description':'%s','opening':500".formatted(title(goods), goods));
    for (String each : FIELDS) {
      String form = each.equals("reserve") ? "'%s':%s00" : "'%s':'%s'";
      if (!Objects.equals(now.get(goods + " " + each), "")) {
        body.add(form.formatted(each, now.get(goods + " " + each)));
      }
    }
    put(lot, admin, body.toString()).is(200);
  }

  private void check(Map<String, String> file) {
    boolean keeps = random.nextBoolean();
    List<String> before = numbers(state());
    boolean taken = checkValues(file, keeps ? "keep" : "");
    assertThat(numbers(state())).as(story()).isEqualTo(before);
    if (keeps && numbers(file).equals(before)) {
      assertThat(taken).as(story()).isTrue();
    }
  }

  /** Returns whether the file was taken. */
  private boolean checkValues(Map<String, String> file, String choice) {
    Map<String, String> before = state();
    // A value that was typed and cleared again is as the last file left it.
    edited.removeIf(key -> Objects.equals(before.get(key), lastFile.get(key)));
    boolean taken = send(file, choice).status() == 200;
    for (var now : state().entrySet()) {
      if (!now.getValue().equals(before.get(now.getKey()))) {
        assertThat(taken).as(story()).isTrue();
        assertThat(edited).as(story()).doesNotContain(now.getKey());
        assertThat(now.getValue()).as(story()).isEqualTo(file.get(now.getKey()));
      }
    }
    return taken;
  }

  private static List<String> numbers(Map<String, String> values) {
    return GOODS.stream().map(goods -> Objects.requireNonNull(values.get(goods + " lot"))).toList();
  }

  private String story() {
    return String.join("\n", steps);
  }

  private Reply send(Map<String, String> file, String choice) {
    var text = new StringBuilder("Lot;Title;Description;Opening;" + String.join(";", FIELDS));
    for (String goods : GOODS) {
      text.append("\n%s;%s;%s;5".formatted(file.get(goods + " lot"), title(goods), goods));
      FIELDS.forEach(field -> text.append(';').append(file.get(goods + " " + field)));
    }
    Reply reply = post(SALE + "/catalogue?edits=" + choice, admin, text + "\n");
    steps.add(text + "\nedits=" + choice + " " + reply.text());
    Map<String, String> now = state();
    for (String goods : GOODS) {
      if (reply.status() == 200
          && Objects.equals(file.get(goods + " lot"), now.get(goods + " lot"))) {
        FIELDS.forEach(field -> lastFile.put(goods + " " + field, file.get(goods + " " + field)));
      }
    }
    return reply;
  }

  private Map<String, String> state() {
    var state = new TreeMap<String, String>();
    for (JsonNode lot : get(SALE + "/lots", admin).json().get("lots")) {
      if (!lot.get("status").asString().equals("void")) {
        String id = lot.get("lot").asString();
        JsonNode entry = get(SALE + "/lots/" + id + "/entry", admin).json();
        String goods = entry.get("description").asString();
        assertThat(state.put(goods + " lot", id)).as(story()).isNull();
        long reserve = entry.path("reserve").asLong(0);
        state.put(goods + " reserve", reserve == 0 ? "" : "" + reserve / 100);
        state.put(goods + " consignor", entry.path("consignor").asString(""));
        state.put(goods + " condition", entry.path("condition").asString(""));
      }
    }
    return state;
  }

  private String number(String goods) {
    return Objects.requireNonNull(state().get(goods + " lot"));
  }

  private String title(String goods) {
    return shareATitle ? "Chair" : "Chair of " + goods;
  }

  private String valueOrBlank() {
    return random.nextInt(5) < 2 ? "" : value();
  }

  private String value() {
    return "" + (100 + random.nextInt(1_000_000));
  }

  private <T> T pick(List<T> from) {
    return from.get(random.nextInt(from.size()));
  }
}
