package gavel.gateway.fanout;

import com.google.protobuf.CodedOutputStream;
import gavel.auction.state.Editions;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.gateway.json.SaleJson;
import gavel.gateway.json.Times;
import gavel.protocol.auction.Edition;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** What the stream says alike to anyone, framed and ready to write. */
public final class PublicMessages {
  private PublicMessages() {}

  static byte[] sale(Edition edition, long readWithinMillis) {
    return Frames.text(
        JsonWriter.object(
            out ->
                SaleJson.terms(out.text("type", "sale"), edition.getSale())
                    .texts("revised", edition.getRevisedList())
                    .number("read_within_ms", readWithinMillis)));
  }

  static byte[] lot(LotView view) {
    return Frames.text(LotJson.message(view));
  }

  static byte[] lot(LotView view, long ref) {
    return Frames.text(
        JsonWriter.object(out -> LotJson.state(out.text("type", "lot").number("ref", ref), view)));
  }

  static byte[] update(long sentAt, long ref, LotView view) {
    return varints(
        sentAt,
        ref,
        view.getVersion(),
        view.getBids(),
        view.getPrice(),
        view.getAsk(),
        view.getEndsAt());
  }

  static byte[] beat(long sentAt) {
    return varints(sentAt);
  }

  private static byte[] varints(long... numbers) {
    int size = 0;
    for (long number : numbers) {
      size += CodedOutputStream.computeUInt64SizeNoTag(number);
    }
    byte[] bytes = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      for (long number : numbers) {
        out.writeUInt64NoTag(number);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Frames.binary(bytes);
  }

  static byte[] same(List<String> lots) {
    return Frames.text(JsonWriter.object(out -> out.text("type", "same").texts("lots", lots)));
  }

  /** The lots are of one sale, and were paused at one time or not at all. */
  static byte[] clocks(List<Long> from, List<LotView> lots) {
    return Frames.text(
        JsonWriter.object(
            out ->
                out.text("type", "clocks")
                    .text("sale", lots.getFirst().getSale())
                    .texts("lots", lots.stream().map(LotView::getLot).toList())
                    .numbers("from", from)
                    .numbers("versions", lots.stream().map(LotView::getVersion).toList())
                    .numbers("ends", lots.stream().map(LotView::getEndsAt).toList())
                    .timeIfAny("paused_at", lots.getFirst().getPausedAt())));
  }

  static byte[] noLot(Topic topic) {
    return Frames.text(
        JsonWriter.object(out -> out.text("type", "no_lot").text("sale", topic.getSale())));
  }

  static byte[] stale(Topic topic) {
    return Frames.text(
        JsonWriter.object(
            out ->
                out.text("type", "stale")
                    .text("sale", topic.getSale())
                    .textOrNull("lot", topic.getLot())));
  }

  static byte[] outOfTouch(Topic topic, boolean look) {
    return Frames.text(
        JsonWriter.object(
            out ->
                out.text("type", "out_of_touch")
                    .text("sale", topic.getSale())
                    .textOrNull("lot", topic.getLot())
                    .flag("look", look)));
  }

  static byte[] inTouch(String sale) {
    return Frames.text(JsonWriter.object(out -> out.text("type", "in_touch").text("sale", sale)));
  }

  public static byte[] reconnect() {
    return Frames.text(JsonWriter.object(out -> out.text("type", "reconnect")));
  }

  public static byte[] move(String url) {
    return Frames.text(JsonWriter.object(out -> out.text("type", "move").text("to", url)));
  }

  static byte[] pong(String idAsJson, long serverTime, Map<String, Long> saleTimes) {
    String json =
        "{\"type\":\"pong\",\"id\":"
            + idAsJson
            + ",\"server_time\":\""
            + Times.format(serverTime)
            + '"';
    if (!saleTimes.isEmpty()) {
      byte[] times = JsonWriter.object(out -> saleTimes.forEach(out::time));
      json += ",\"sale_times\":" + new String(times, StandardCharsets.UTF_8);
    }
    return Frames.text((json + "}").getBytes(StandardCharsets.UTF_8));
  }

  public static byte[] error(Problem problem) {
    return Frames.text(RenderedAnswer.of(problem).message());
  }

  public static byte[] error(Problem problem, Topic topic) {
    String lot = topic.getLot().equals(Editions.TOPIC) ? "" : topic.getLot();
    return Frames.text(RenderedAnswer.of(problem).message(topic.getSale(), lot, "", 0));
  }
}
