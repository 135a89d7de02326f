package gavel.gateway.json;

import gavel.auction.state.SizeLimits;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The members of a JSON object that a client sent. Every reader throws a 400 {@link Problem} that
 * names the field. Nothing is coerced, and a null counts as absent.
 */
public final class Fields {
  /** The largest whole number that JavaScript holds exactly. */
  public static final long MAX_MONEY = SizeLimits.MAX_AMOUNT;

  public static final int MAX_LINE_CHARS = 1_000;
  public static final int MAX_PROSE_CHARS = 20_000;

  /** A token takes up to 64 bytes in a tree, and the largest body could have 22 million. */
  private static final StreamReadConstraints LIMITS =
      JsonWriter.FACTORY.streamReadConstraints().rebuild().maxTokenCount(4_000_000).build();

  private static final JsonMapper MAPPER =
      JsonMapper.builder(JsonWriter.FACTORY.rebuild().streamReadConstraints(LIMITS).build())
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build();

  private final JsonNode node;
  private final String path;

  private Fields(JsonNode node, String path) {
    if (!node.isObject()) {
      throw Problem.invalid((path.isEmpty() ? "the body" : path) + " must be a JSON object");
    }
    this.node = node;
    this.path = path;
  }

  public static Fields parse(byte[] json) {
    return new Fields(tree(json), "");
  }

  /** Reads an array of objects. */
  public static List<Fields> parseArray(byte[] json, int most) {
    return elements(tree(json), "", most);
  }

  /** Checks the id of a sale, lot or bidder. */
  public static String checkId(String name, String id) {
    checkText(name, id, SizeLimits.MAX_ID);
    if (id.equals(".") || id.equals("..") || !SizeLimits.isId(id)) {
      throw Problem.invalid(name + " may not be '.' or '..', or hold control characters");
    }
    return id;
  }

  /** Checks a text's length, and that it survives the trip to UTF-8 and back. */
  public static String checkText(String name, String text, int mostChars) {
    if (text.isEmpty() || text.codePointCount(0, text.length()) > mostChars) {
      throw Problem.invalid(name + " must have 1 to " + mostChars + " characters");
    }
    for (int i = 0; i < text.length(); ) {
      int point = text.codePointAt(i);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw Problem.invalid(name + " holds half of a surrogate pair");
      }
      i += Character.charCount(point);
    }
    return text;
  }

  /** Refuses every field but these. */
  public Fields only(String... known) {
    List<String> allowed = Arrays.asList(known);
    for (String name : node.propertyNames()) {
      if (!allowed.contains(name)) {
        String shown = name.length() > 64 ? name.substring(0, 64) : name;
        throw Problem.invalid("unknown field " + nameOf(shown) + "; the fields are " + allowed);
      }
    }
    return this;
  }

  public boolean has(String name) {
    return node.hasNonNull(name);
  }

  public boolean isNull(String name) {
    return node.path(name).isNull();
  }

  public boolean isText(String name) {
    return node.path(name).isString();
  }

  /** A text of at least one character. */
  public String text(String name, int mostChars) {
    return checkText(nameOf(name), string(required(name), nameOf(name)), mostChars);
  }

  /** A text that is empty when absent. */
  public String optionalText(String name, int mostChars) {
    return has(name) && !string(node.get(name), nameOf(name)).isEmpty()
        ? text(name, mostChars)
        : "";
  }

  public String id(String name) {
    return checkId(nameOf(name), string(required(name), nameOf(name)));
  }

  /** An id that is empty when absent. */
  public String optionalId(String name) {
    return has(name) ? id(name) : "";
  }

  /** One of some enum constants, by its name in lower case. */
  public <E extends Enum<E>> E choice(String name, List<E> choices) {
    return choose(nameOf(name), string(required(name), nameOf(name)), choices);
  }

  static <E extends Enum<E>> E choose(String name, String word, List<E> choices) {
    for (E choice : choices) {
      if (JsonWriter.wordFor(choice).equals(word)) {
        return choice;
      }
    }
    throw Problem.invalid(
        name + " must be one of " + choices.stream().map(JsonWriter::wordFor).toList());
  }

  /** A choice whose default is the first. */
  public <E extends Enum<E>> E optionalChoice(String name, List<E> choices) {
    return has(name) ? choice(name, choices) : choices.getFirst();
  }

  public long number(String name, long least, long most) {
    JsonNode value = required(name);
    if (!isNumber(value, least, most)) {
      throw badNumber(name, least, most);
    }
    return value.longValue();
  }

  private static boolean isNumber(JsonNode value, long least, long most) {
    return value.isIntegralNumber()
        && value.canConvertToLong()
        && value.longValue() >= least
        && value.longValue() <= most;
  }

  private Problem badNumber(String name, long least, long most) {
    return Problem.invalid(nameOf(name) + " must be a whole number from " + least + " to " + most);
  }

  public long optionalNumber(String name, long least, long most, long otherwise) {
    return has(name) ? number(name, least, most) : otherwise;
  }

  /** An amount in minor units. */
  public long money(String name) {
    return number(name, 1, MAX_MONEY);
  }

  /** An amount that is zero when absent. */
  public long optionalMoney(String name) {
    return has(name) ? money(name) : 0;
  }

  /** A flag that is false when absent. */
  public boolean flag(String name) {
    if (has(name) && !node.get(name).isBoolean()) {
      throw Problem.invalid(nameOf(name) + " must be true or false");
    }
    return has(name) && node.get(name).booleanValue();
  }

  /** Unix milliseconds. A time without an offset is read in the zone. */
  public long time(String name, @Nullable ZoneId zone) {
    return Times.parse(nameOf(name), text(name, 64), zone);
  }

  /** An array of objects that is empty when absent. */
  public List<Fields> objects(String name, int most) {
    return has(name) ? elements(node.get(name), nameOf(name), most) : List.of();
  }

  public Fields object(String name) {
    return new Fields(node.path(name), nameOf(name));
  }

  /** An array of texts that is empty when absent. */
  public List<String> texts(String name, int most, int mostChars) {
    List<String> texts = new ArrayList<>();
    if (has(name)) {
      for (JsonNode item : array(node.get(name), nameOf(name), most)) {
        texts.add(checkText(nameOf(name), string(item, nameOf(name)), mostChars));
      }
    }
    return texts;
  }

  /** An array of whole numbers from 1 up, that is empty when absent. */
  public List<Long> counts(String name, int most) {
    return numbers(name, most, 1);
  }

  /** An array of whole numbers, that is empty when absent. */
  public List<Long> numbers(String name, int most, long least) {
    List<Long> numbers = new ArrayList<>();
    if (has(name)) {
      for (JsonNode item : array(node.get(name), nameOf(name), most)) {
        if (!isNumber(item, least, MAX_MONEY)) {
          throw badNumber(name + "[" + numbers.size() + "]", least, MAX_MONEY);
        }
        numbers.add(item.longValue());
      }
    }
    return numbers;
  }

  /** An array of ids and empty texts, that is empty when absent. */
  public List<String> idsOrEmpty(String name, int most) {
    List<String> ids = new ArrayList<>();
    if (has(name)) {
      for (JsonNode item : array(node.get(name), nameOf(name), most)) {
        String id = string(item, nameOf(name));
        ids.add(id.isEmpty() ? id : checkId(nameOf(name), id));
      }
    }
    return ids;
  }

  /** A member as the JSON that was sent, to be echoed; {@code null} when absent. */
  public String raw(String name) {
    JsonNode value = node.path(name);
    if (value.isIntegralNumber() || (value.isDouble() && Double.isFinite(value.doubleValue()))) {
      // The same, without a generator.
      return value.asString();
    }
    return has(name) ? value.toString() : "null";
  }

  /** A field's full name, for an error. */
  public String nameOf(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  private JsonNode required(String name) {
    JsonNode value = node.get(name);
    if (value == null || value.isNull()) {
      throw Problem.invalid(nameOf(name) + " is required");
    }
    return value;
  }

  private static String string(JsonNode value, String name) {
    if (!value.isString()) {
      throw Problem.invalid(name + " must be text");
    }
    return value.stringValue();
  }

  private static JsonNode array(JsonNode value, String path, int most) {
    String name = path.isEmpty() ? "the body" : path;
    if (!value.isArray()) {
      throw Problem.invalid(name + " must be a JSON array");
    }
    if (value.size() > most) {
      throw Problem.tooLarge(name + " has " + value.size() + " items, and the most is " + most);
    }
    return value;
  }

  private static List<Fields> elements(JsonNode value, String path, int most) {
    List<Fields> items = new ArrayList<>();
    for (JsonNode item : array(value, path, most)) {
      items.add(new Fields(item, path + "[" + items.size() + "]"));
    }
    return items;
  }

  private static JsonNode tree(byte[] json) {
    try {
      return MAPPER.readTree(json);
    } catch (JacksonException e) {
      throw Problem.invalid("not valid JSON: " + e.getOriginalMessage());
    }
  }
}
