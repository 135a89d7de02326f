package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.OwnerCommands;
import gavel.auction.state.PastSales;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.packs.PackCopier;
import gavel.ledger.replication.Replica;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.FindLostSales;
import gavel.protocol.wire.Reply.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Names for an operator the past sales of which a pack is nowhere, and deletes them if told to. */
public final class LostSales {
  private static final int MARKS_A_READ = 64;

  private LostSales() {}

  public static void serve(
      @Nullable Replica replica, PackCopier copier, FindLostSales request, Consumer<Answer> reply) {
    AuctionOwner owner = AuctionOwner.of(replica);
    if (replica == null || owner == null) {
      reply.accept(unavailable(request, "has no owner"));
      return;
    }
    if (request.getReadStore()) {
      readStore(replica, copier, request, reply);
      return;
    }
    if (!replica.state().lacksPacks()) {
      reply.accept(Answer.getDefaultInstance());
      return;
    }
    if (!copier.hasSearchedInVain(replica)) {
      reply.accept(
          unavailable(
              request,
              "cannot tell what is lost until it has finished copying, and all its members and its"
                  + " --archive answer alike; see 'gavel status'"));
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

  private static void readStore(
      Replica replica, PackCopier copier, FindLostSales request, Consumer<Answer> reply) {
    ShardPacks packs = replica.state().packs();
    var marks = packs.after(ByteString.fromHex(request.getAfter()), MARKS_A_READ).sequencedKeySet();
    String next =
        marks.size() < MARKS_A_READ ? "" : HexFormat.of().formatHex(marks.getLast().toByteArray());
    Consumer<@Nullable IOException> done =
        failure ->
            reply.accept(
                failure == null
                    ? Answer.newBuilder()
                        .setNext(next)
                        .setLacksPacks(replica.state().lacksPacks())
                        .build()
                    : unavailable(request, "cannot read its past sales: " + failure.getMessage()));
    copier.check(replica, packs.coldAmong(marks), done);
  }

  private static Answer unavailable(FindLostSales request, String why) {
    return Reconciler.unavailable(request.getShard(), why);
  }
}
