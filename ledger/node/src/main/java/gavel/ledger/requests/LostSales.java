package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.OwnerCommands;
import gavel.auction.state.PastSales;
import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.replication.Replica;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.FindLostSales;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Names for an operator the past sales of which a pack is nowhere, and deletes them if told to. */
public final class LostSales {
  private LostSales() {}

  public static void serve(
      @Nullable Replica replica,
      Predicate<Replica> hasSearchedInVain,
      FindLostSales request,
      Consumer<Answer> reply) {
    AuctionOwner owner = AuctionOwner.of(replica);
    if (replica == null || owner == null) {
      reply.accept(unavailable(request, "has no owner"));
      return;
    }
    if (!replica.state().lacksPacks()) {
      reply.accept(Answer.getDefaultInstance());
      return;
    }
    if (!hasSearchedInVain.test(replica)) {
      reply.accept(
          unavailable(
              request,
              "cannot tell what is lost until it has finished copying, and all its members and its"
                  + " --archive answer"));
      return;
    }
    PastSales past = owner.auction().past();
    List<PastUnit> units = new ArrayList<>();
    ByteString next =
        past.findUnits(ByteString.fromHex(request.getAfter()), replica.state()::needsPack, units);
    if (request.getGiveUp()) {
      Set<String> counted = Set.copyOf(request.getCountedList());
      units.removeIf(unit -> !counted.containsAll(past.salesIn(unit)));
    }
    var answer = Answer.newBuilder().setNext(HexFormat.of().formatHex(next.toByteArray()));
    units.forEach(unit -> answer.addAllRemarks(past.salesIn(unit)));
    if (!request.getGiveUp() || units.isEmpty()) {
      reply.accept(answer.build());
      return;
    }
    for (PastUnit unit : units) {
      owner.enqueue(
          OwnerCommands.command(OwnerCommand.newBuilder().setGiveUp(unit)),
          (status, _) -> {
            if (unit.equals(units.getLast())) {
              reply.accept(
                  status == Status.OK ? answer.build() : unavailable(request, "changed its owner"));
            }
          });
    }
  }

  private static Answer unavailable(FindLostSales request, String why) {
    return Reconciler.unavailable(request.getShard(), why);
  }
}
