package gavel.accounts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import gavel.protocol.NamedValue;
import gavel.protocol.Outcomes;
import gavel.protocol.PlatformIds;
import gavel.protocol.auction.ChargeLine;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A webhook's body. Owners on different versions must send the same bytes for one settlement, so
 * these fields, their order and their spelling are fixed.
 *
 * @param adjusts for an adjustment, the settlement whose charge it replaces
 * @param sequence orders a settlement and its adjustments
 */
@JsonPropertyOrder({
  "id",
  "adjusts",
  "sequence",
  "house",
  "sale",
  "lot",
  "outcome",
  "currency",
  "buyer",
  "paddle",
  "hammer",
  "premium",
  "tax",
  "total",
  "at",
  "consignor",
  "quantity",
  "lines",
  "metadata",
  "platform"
})
record Charge(
    String id,
    @Nullable String adjusts,
    long sequence,
    String house,
    String sale,
    String lot,
    String outcome,
    String currency,
    @Nullable String buyer,
    @Nullable Integer paddle,
    long hammer,
    long premium,
    long tax,
    long total,
    String at,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String consignor,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer quantity,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Line> lines,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<NamedValue> metadata,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String platform) {
  /** The premium is the sum of all of these but the tax. */
  @JsonPropertyOrder({"code", "title", "amount"})
  record Line(String code, String title, long amount) {
    static Line of(ChargeLine line) {
      return new Line(line.getCode(), line.getTitle(), line.getAmount());
    }

    ChargeLine toChargeLine() {
      return ChargeLine.newBuilder().setCode(code).setTitle(title).setAmount(amount).build();
    }
  }

  private static final DateTimeFormatter MILLISECONDS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  static Charge of(Settlement settlement) {
    String platform = PlatformIds.platform(settlement.getBuyer());
    return new Charge(
        settlement.getId(),
        settlement.getAdjusts().isEmpty() ? null : settlement.getAdjusts(),
        settlement.getPublicSequence() == 0
            ? settlement.getSequence()
            : settlement.getPublicSequence(),
        settlement.getHouse(),
        settlement.getSale(),
        settlement.getLot(),
        Outcomes.word(settlement),
        settlement.getCurrency(),
        settlement.getBuyer().isEmpty() ? null : settlement.getBuyer(),
        settlement.getPaddle() == 0 ? null : settlement.getPaddle(),
        settlement.getHammer(),
        settlement.getPremium(),
        settlement.getTax(),
        settlement.getTotal(),
        MILLISECONDS.format(Instant.ofEpochMilli(settlement.getClosedAt())),
        settlement.getConsignor().isEmpty() ? null : settlement.getConsignor(),
        settlement.getQuantity() == 0 ? null : settlement.getQuantity(),
        settlement.getLinesCount() == 0
            ? null
            : settlement.getLinesList().stream().map(Line::of).toList(),
        settlement.getMetadataCount() == 0 ? null : NamedValue.of(settlement.getMetadataList()),
        platform.isEmpty() ? null : platform);
  }

  /**
   * Reads a webhook's body. Nothing may be booked that a restore could not read back.
   *
   * @throws IllegalArgumentException saying why it is not a settlement
   */
  static Charge parse(String body) {
    try {
      Charge it = read(body);
      if (it == null
          || Stream.of(it.id, it.house, it.sale, it.lot, it.outcome, it.currency, it.at)
              .anyMatch(Objects::isNull)) {
        throw new IllegalArgumentException("only adjusts, buyer and paddle may be null");
      }
      if (!it.balances()) {
        throw new IllegalArgumentException("a buyer must owe the sum of hammer, premium and tax");
      }
      if (!it.linesAddUp()) {
        throw new IllegalArgumentException(
            "lines must be the premium, any other charges and the tax, and add up to those");
      }
      var _ = it.toSettlement();
      return it;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("at must be an RFC 3339 time", e);
    }
  }

  /** Every member must be there but those that are left out when null. */
  static Charge read(String body) {
    JsonNode members = AccountsJson.MAPPER.readTree(body);
    if (members instanceof ObjectNode object) {
      Stream.of("consignor", "quantity", "lines", "metadata", "platform")
          .filter(it -> !object.has(it))
          .forEach(object::putNull);
    }
    return AccountsJson.MAPPER.treeToValue(members, Charge.class);
  }

  Settlement toSettlement() {
    return Settlement.newBuilder()
        .setId(id)
        .setAdjusts(Objects.requireNonNullElse(adjusts, ""))
        .setSequence(sequence)
        .setHouse(house)
        .setSale(sale)
        .setLot(lot)
        .setOutcome(
            outcome.equals(Outcomes.CANCELLED) && adjusts != null && buyer == null
                ? LotStatus.SOLD
                : LotStatus.valueOf(outcome.toUpperCase(Locale.ROOT)))
        .setConsignor(Objects.requireNonNullElse(consignor, ""))
        .setQuantity(Objects.requireNonNullElse(quantity, 0))
        .setCurrency(currency)
        .setBuyer(Objects.requireNonNullElse(buyer, ""))
        .setPaddle(Objects.requireNonNullElse(paddle, 0))
        .setHammer(hammer)
        .setPremium(premium)
        .setTax(tax)
        .setTotal(total)
        .addAllLines(lines == null ? List.of() : lines.stream().map(Line::toChargeLine).toList())
        .addAllMetadata(
            metadata == null ? List.of() : metadata.stream().map(NamedValue::line).toList())
        .setClosedAt(Instant.parse(at).toEpochMilli())
        .build();
  }

  /** The id that a settlement shares with its adjustments. */
  String settlement() {
    return adjusts == null ? id : adjusts;
  }

  /** Those between the premium's line and the tax's. */
  List<Line> otherCharges() {
    return lines == null ? List.of() : lines.subList(1, lines.size() - 1);
  }

  private boolean linesAddUp() {
    return lines == null
        || (lines.size() >= 2
            && lines.stream()
                .allMatch(
                    it ->
                        it != null
                            && it.code != null
                            && it.title != null
                            && it.amount >= 0
                            && it.amount <= total)
            && lines.getLast().amount == tax
            && lines.stream().mapToLong(Line::amount).sum() == premium + tax);
  }

  /** Whether the charge can be booked by double entry. */
  private boolean balances() {
    return hammer >= 0
        && premium >= 0
        && tax >= 0
        && total >= hammer
        && total - hammer - premium == tax
        && (buyer != null || total == 0);
  }
}
