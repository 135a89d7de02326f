package gavel.directory;

import gavel.ports.Link;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Says which nodes hold a sale: from this node's copy, or else by asking the directory's owner. */
final class SaleLocator {
  private final DirectoryRecords copy;
  private final DirectoryClient client;
  private final AddressBook book;

  SaleLocator(DirectoryRecords copy, DirectoryClient client, AddressBook book) {
    this.copy = copy;
    this.client = client;
    this.book = book;
  }

  void locate(Link link, Locate locate) {
    Consumer<Located.Builder> reply =
        located ->
            link.send(Message.newBuilder().setLocated(located.setId(locate.getId())).build());
    FindSale find =
        FindSale.newBuilder()
            .setSale(locate.getSale())
            .setHouse(locate.getHouse())
            .setPlace(locate.getPlace())
            .addAllHome(locate.getHomeList())
            .setSalt(locate.getSalt())
            .build();
    if (find.getHomeCount() > 0 && !copy.rules().hasRegions()) {
      reply.accept(
          Located.newBuilder().setStatus(Located.Status.UNAVAILABLE).setRefusal("upgrading"));
      return;
    }
    Located.Builder known = fromCopy(find);
    if (known != null) {
      reply.accept(known);
      return;
    }
    client.ask(
        Ask.newBuilder().setFindSale(find).build(),
        answer -> {
          copy.receive(answer.getFacts());
          Located.Builder found =
              fromCopy(answer.hasFacts() ? find.toBuilder().clearHome().build() : find);
          Located.Status otherwise =
              answer.hasFacts() && answer.getFacts().getFactsCount() == 0
                  ? Located.Status.NO_SUCH_SALE
                  : Located.Status.UNAVAILABLE;
          String refusal = answer.getStatus() == Answer.Status.REFUSED ? answer.getDetail() : "";
          reply.accept(
              found == null
                  ? Located.newBuilder().setStatus(otherwise).setRefusal(refusal)
                  : found);
        });
  }

  Located.@Nullable Builder fromCopy(FindSale find) {
    SalePlacement record = copy.sale(find.getSale());
    if (record == null
        || (find.getHomeCount() > 0 && !find.getHomeList().equals(record.getHomeList()))
        || (find.getPlace() && !DirectoryRecords.isListed(record, find.getHouse()))) {
      return null;
    }
    ShardRecord shard = copy.shard(record.getShard());
    return shard == null
        ? null
        : Located.newBuilder().setShard(shard.getShard()).addAllReplicas(book.holders(shard));
  }

  List<Node> replicasOf(String sale) {
    Located.Builder found = fromCopy(FindSale.newBuilder().setSale(sale).build());
    return found == null ? List.of() : found.getReplicasList();
  }
}
