package gavel.auction;

import static gavel.auction.Saleroom.ADMIN;
import static gavel.auction.Saleroom.SALE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.actor;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import gavel.auction.state.SizeLimits;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleSummary;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Commands and queries filled in at random from the schema, sometimes with their bytes damaged.
 * Nothing may throw, replicas must agree, and the books must still add up.
 */
class GarbageTest {
  private static final List<String> TEXTS =
      List.of("", "1", "1", "2", "2", "3", "1-R", "A", "B", "GBP", "a\0b", "é7", "9".repeat(300));
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          -1L,
          pounds(100),
          pounds(110),
          pounds(500),
          at("19:00:30"),
          SizeLimits.MAX_AMOUNT,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  @Property(tries = 200, edgeCases = EdgeCasesMode.NONE, shrinking = ShrinkingMode.OFF)
  void garbageBreaksNothing(@ForAll Random random, @ForAll boolean live) {
    var replicas = new Replicas(random);
    Saleroom room = replicas.room;
    var kind = live ? SaleTerms.Kind.LIVE : SaleTerms.Kind.TIMED;
    accepted(replicas.send(room.staff().setPutSale(terms().setKind(kind))));
    for (String id : List.of("1", "2", "3")) {
      var lot = lot(id).setEndsAt(live ? 0 : at("19:01:00"));
      accepted(replicas.send(room.staff().setPutLot(lot)));
    }
    Map<String, LotView> seen = new TreeMap<>();

    for (int step = 0; step < 300; step++) {
      room.now += random.nextInt(800);
      replicas.apply(Stream.generate(() -> command(room, random)).limit(3).toList());
      var query = Query.newBuilder();
      fill(query, random);
      query.setSale(SALE).setActor(random.nextBoolean() ? ADMIN : query.getActor());
      assertThat(parse(room.machine.query(damage(query.build(), random))).getBodyCase())
          .isNotEqualTo(Result.BodyCase.BODY_NOT_SET);
      checkVersions(room, seen);
    }

    // The garbage may have begun a recovery, in whose hold nothing can be read.
    replicas.apply(List.of(OwnerCommands.booksRead(Epoch.MAX)));
    checkVersions(room, seen);
    replicas.assertSameBytes();
    checkBooks(room);
  }

  /** A version rises with every change that watchers can see, and a closed lot stays as it is. */
  private static void checkVersions(Saleroom room, Map<String, LotView> seen) {
    for (LotEntry entry : results(room)) {
      LotView view = entry.getView();
      LotView before = seen.put(view.getLot(), view);
      if (before != null && !before.equals(view)) {
        assertThat(view.getVersion()).isGreaterThan(before.getVersion());
        assertThat(view.getPrice()).isGreaterThanOrEqualTo(before.getPrice());
        assertThat(view.getEndsAt()).isGreaterThanOrEqualTo(before.getEndsAt());
        if (!List.of(LotStatus.OPEN, LotStatus.UPCOMING, LotStatus.HAMMERED)
            .contains(before.getStatus())) {
          var same = view.toBuilder().setVersion(before.getVersion());
          if (before.getReofferedAs().isEmpty()
              && before.getStatus() != LotStatus.VOID
              && entry.getSettlement().getBuyer().isEmpty()
              && view.getReofferedAs().equals(view.getLot() + "-R")) {
            // An unsold lot gains a link to its second offer, once.
            same.clearReofferedAs().clearBidsCarried();
          }
          assertThat(same.build()).isEqualTo(before);
        }
      }
    }
  }

  private static void checkBooks(Saleroom room) {
    List<LotEntry> lots = results(room);
    long exported =
        lots.stream().mapToLong(lot -> lot.getSettlement().getAmounts().getTotal()).sum();
    long invoiced =
        room.ask(query(Query.Kind.INVOICES)).getInvoices().getInvoicesList().stream()
            .mapToLong(invoice -> invoice.getTotals().getTotal())
            .sum();
    SaleSummary summary = room.ask(query(Query.Kind.SUMMARY)).getSummary();
    assertThat(exported).isEqualTo(invoiced).isEqualTo(summary.getTotals().getTotal());
    assertThat(lots.stream().filter(lot -> !lot.hasSettlement()).count())
        .isEqualTo(summary.getSale().getOpenLots());
    assertThat(room.machine.pendingSettlements(0, 1_000)).hasSize((int) summary.getUnsettled());
  }

  private static List<LotEntry> results(Saleroom room) {
    return room.ask(query(Query.Kind.RESULTS)).getLots().getLotsList();
  }

  private static ByteString command(Saleroom room, Random random) {
    var command = room.staff();
    var bodies = Command.getDescriptor().getRealOneofs().getFirst().getFields();
    FieldDescriptor body = bodies.get(random.nextInt(bodies.size()));
    command.setField(body, value(command, body, random));
    // Without these nudges lots would be withdrawn or paused long before any was sold.
    boolean disrupts = command.hasWithdraw() || command.hasReoffer() || command.hasPause();
    if (disrupts && random.nextInt(10) > 0) {
      fill(command.getRostrumBuilder(), random);
    }
    if (command.hasRostrum() && random.nextInt(10) > 0) {
      String lot = "" + (1 + random.nextInt(3));
      command.getRostrumBuilder().setLot(lot).setVersion(room.view(lot).getVersion());
    }
    if (command.hasBid() || command.hasRegister()) {
      command.setActor(actor(random.nextBoolean() ? "A" : "B", Actor.Role.BIDDER));
    } else if (command.hasOwner()) {
      command.clearActor();
    }
    if (random.nextInt(20) == 0) {
      fill(command, random);
    }
    return damage(command.build(), random);
  }

  private static void fill(Message.Builder message, Random random) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        for (int n = random.nextInt(3); n > 0; n--) {
          message.addRepeatedField(field, value(message, field, random));
        }
      } else if (random.nextBoolean()) {
        message.setField(field, value(message, field, random));
      }
    }
  }

  private static Object value(Message.Builder parent, FieldDescriptor field, Random random) {
    long number = NUMBERS.get(random.nextInt(NUMBERS.size()));
    return switch (field.getJavaType()) {
      case STRING -> TEXTS.get(random.nextInt(TEXTS.size()));
      case BYTE_STRING -> ByteString.EMPTY;
      case LONG -> number;
      case INT -> (int) number;
      case BOOLEAN -> random.nextBoolean();
      case ENUM -> {
        var type = field.getEnumType();
        yield type.findValueByNumberCreatingIfUnknown(random.nextInt(type.getValues().size() + 1));
      }
      default -> {
        Message.Builder child = parent.newBuilderForField(field);
        fill(child, random);
        yield child.build();
      }
    };
  }

  private static ByteString damage(Message message, Random random) {
    byte[] bytes = message.toByteArray();
    if (bytes.length > 0 && random.nextInt(10) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    return ByteString.copyFrom(bytes);
  }
}
