package gavel.cli.operator;

import gavel.cli.Poll;
import gavel.directory.Shards;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ClusterStatus.ShardView;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HousePage;
import gavel.protocol.house.ReadHouse;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks shards' owners, and follows them through elections. */
final class Owners {
  private static final Logger LOG = LoggerFactory.getLogger(Owners.class);

  private final Ledgers ledgers;
  private Survey survey;
  private Answer last = Answer.getDefaultInstance();

  Owners(Ledgers ledgers, Survey survey) {
    this.ledgers = ledgers;
    this.survey = survey;
  }

  /**
   * Repeats the request until the owner agrees, and fails if that takes too long. A wait for room
   * has no limit.
   */
  Answer ask(int shard, Ask.Builder ask) throws InterruptedException {
    do {
      Poll.until(Ledgers.OWNER_WAIT, () -> attempt(shard, ask.build()));
      if (last.getAwaitsRoom()) {
        LOG.atInfo().addKeyValue("cause", last.getDetail()).log("waiting");
      }
    } while (last.getAwaitsRoom());
    return Ledgers.accepted(last);
  }

  /** Waits only while there are nodes that answer, and the directory has no owner among them. */
  Answer askDirectory(Ask ask) throws InterruptedException {
    Poll.until(
        Ledgers.OWNER_WAIT,
        () ->
            attempt(Shards.DIRECTORY, ask)
                || last.getStatus() != Answer.Status.UNAVAILABLE
                || survey.statuses().isEmpty());
    return Ledgers.accepted(survey.statuses().isEmpty() ? Ledgers.SILENCE : last);
  }

  List<Integer> shardsForSales() {
    return survey.cluster().getShardsList().stream()
        .map(view -> view.getRecord().getShard())
        .filter(shard -> shard != Shards.DIRECTORY)
        .toList();
  }

  /** Every sale that the directory has placed. */
  List<SalePlacement> sales() throws InterruptedException {
    List<SalePlacement> sales = new ArrayList<>();
    Facts page = Facts.getDefaultInstance();
    do {
      var pull = Ask.newBuilder().setPull(Pull.newBuilder().setSince(page.getThrough()));
      page = ask(Shards.DIRECTORY, pull).getFacts();
      page.getFactsList().stream().filter(Fact::hasSale).map(Fact::getSale).forEach(sales::add);
    } while (page.getMore());
    return sales;
  }

  /** Those that gave an address of the house's accounts system, oldest first. */
  List<HouseChange> accountsChanges(String house) throws InterruptedException {
    List<HouseChange> changes = new ArrayList<>();
    var read =
        ReadHouse.newBuilder().setHouse(house).setHistory(ReadHouse.Page.getDefaultInstance());
    HousePage page;
    do {
      page = askDirectory(Ask.newBuilder().setReadHouse(read).build()).getHouse();
      for (HouseChange change : page.getChangesList()) {
        read.getHistoryBuilder().setSince(change.getRevision());
        if (change.hasAccounts()) {
          changes.add(change);
        }
      }
    } while (page.getMore());
    return changes;
  }

  private boolean attempt(int shard, Ask ask) {
    last =
        survey.cluster().getShardsList().stream()
            .filter(view -> view.getRecord().getShard() == shard)
            .map(ShardView::getOwner)
            .flatMap(owner -> survey.node(owner).stream())
            .findFirst()
            .map(owner -> ledgers.ask(owner.getNode().getAddress(), ask).join())
            .orElse(
                Answer.newBuilder()
                    .setStatus(Answer.Status.UNAVAILABLE)
                    .setDetail("shard " + shard + " has no owner")
                    .build());
    if (last.getStatus() != Answer.Status.OK) {
      survey = ledgers.survey();
    }
    return last.getStatus() == Answer.Status.OK;
  }
}
