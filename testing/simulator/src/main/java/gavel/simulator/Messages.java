package gavel.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Query;
import java.io.UncheckedIOException;

/** Shorthand for the auction's messages. */
final class Messages {
  static final String HOUSE = "house";
  static final Actor STAFF = actor("staff", Actor.Role.ADMIN);

  private Messages() {}

  static Actor actor(String subject, Actor.Role role) {
    return Actor.newBuilder().setHouse(HOUSE).setSubject(subject).setRole(role).build();
  }

  static Query.Builder query(Query.Kind kind, Lot lot) {
    return Query.newBuilder().setActor(STAFF).setKind(kind).setSale(lot.sale()).setLot(lot.id());
  }

  static boolean isClosed(LotStatus status) {
    return status != LotStatus.OPEN && status != LotStatus.UPCOMING && status != LotStatus.HAMMERED;
  }

  static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
