package gavel.gateway.json;

import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Writes the members of one JSON object in the order given. The same calls give the same bytes on
 * every gateway, which is what makes a retry's answer identical to the first.
 */
public final class JsonWriter {
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .rootValueSeparator("")
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(16).build())
          .build();

  /**
   * Starting a generator costs a quarter as much as writing a receipt, so each thread keeps one.
   */
  private static final ThreadLocal<JsonWriter> KEPT = ThreadLocal.withInitial(JsonWriter::new);

  private final ByteArrayBuilder bytes = new ByteArrayBuilder();
  private final JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes);

  private JsonWriter() {}

  /** Whether a character stands for itself in a JSON text, and in a header. */
  public static boolean isPlain(int character) {
    return character >= ' ' && character <= '~' && character != '"' && character != '\\';
  }

  /** The UTF-8 bytes of an object. */
  public static byte[] object(Consumer<JsonWriter> members) {
    JsonWriter json = KEPT.get();
    if (!json.out.streamWriteContext().inRoot()) {
      // It is in use further up the stack, or an exception left it half-way through an object.
      json = new JsonWriter();
      KEPT.set(json);
    }
    json.bytes.reset();
    json.out.writeStartObject();
    members.accept(json);
    json.out.writeEndObject();
    json.out.flush();
    return json.bytes.toByteArray();
  }

  public JsonWriter text(String name, @Nullable String value) {
    out.writeStringProperty(name, value);
    return this;
  }

  /** Null for the empty text, which is how the schemas say "none". */
  public JsonWriter textOrNull(String name, String value) {
    return text(name, value.isEmpty() ? null : value);
  }

  /** Leaves out an empty text. */
  public JsonWriter textIfAny(String name, String value) {
    return value.isEmpty() ? this : text(name, value);
  }

  /** An enum constant's name in lower case. */
  public JsonWriter word(String name, Enum<?> constant) {
    return text(name, wordFor(constant));
  }

  static String wordFor(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public JsonWriter number(String name, long value) {
    out.writeNumberProperty(name, value);
    return this;
  }

  /** Null for zero, which is how the schemas say "none". */
  public JsonWriter numberOrNull(String name, long value) {
    return value == 0 ? text(name, null) : number(name, value);
  }

  /** Leaves out a zero. */
  public JsonWriter numberIfAny(String name, long value) {
    return value == 0 ? this : number(name, value);
  }

  public JsonWriter flag(String name, boolean value) {
    out.writeBooleanProperty(name, value);
    return this;
  }

  /** RFC 3339 in UTC, or null for zero. */
  public JsonWriter time(String name, long unixMillis) {
    return text(name, unixMillis == 0 ? null : Times.format(unixMillis));
  }

  /** Leaves out a zero. */
  public JsonWriter timeIfAny(String name, long unixMillis) {
    return unixMillis == 0 ? this : time(name, unixMillis);
  }

  public JsonWriter nested(String name, Consumer<JsonWriter> members) {
    out.writeObjectPropertyStart(name);
    members.accept(this);
    out.writeEndObject();
    return this;
  }

  public <T> JsonWriter objects(String name, Iterable<T> items, BiConsumer<JsonWriter, T> members) {
    out.writeArrayPropertyStart(name);
    for (T item : items) {
      out.writeStartObject();
      members.accept(this, item);
      out.writeEndObject();
    }
    out.writeEndArray();
    return this;
  }

  public JsonWriter numbers(String name, Iterable<? extends Number> values) {
    out.writeArrayPropertyStart(name);
    for (Number value : values) {
      out.writeNumber(value.longValue());
    }
    out.writeEndArray();
    return this;
  }

  public JsonWriter texts(String name, Iterable<String> values) {
    out.writeArrayPropertyStart(name);
    values.forEach(out::writeString);
    out.writeEndArray();
    return this;
  }
}
