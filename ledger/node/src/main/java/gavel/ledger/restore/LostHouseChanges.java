package gavel.ledger.restore;

import gavel.protocol.archive.LoadReport.HouseCopy;
import gavel.protocol.directory.Fact;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.Webhook;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The houses' changes that a shard had copied, and that the directory's archive had not reached.
 * Left out, they would hold in that shard alone, where staff could neither see nor undo them.
 */
final class LostHouseChanges {
  /** Who asked for them is lost. */
  private static final String BY = "restore";

  private LostHouseChanges() {}

  /** The facts that bring the directory level with each house's newest copy. */
  static List<Fact> of(List<Fact> facts, List<HouseCopy> copies, long time) {
    Map<String, HouseCopy> newest = new TreeMap<>();
    copies.stream()
        .sorted(Comparator.comparingLong(HouseCopy::getRevision))
        .forEach(copy -> newest.put(copy.getHouse(), copy));
    List<Fact> lost = new ArrayList<>();
    for (HouseCopy copy : newest.values()) {
      // Every shard copies these, since they follow all that any has had.
      long revision = copy.getRevision();
      for (HouseChange.Builder change : differences(facts, copy)) {
        change.setHouse(copy.getHouse()).setBy(BY).setAt(time).setRevision(++revision);
        lost.add(Fact.newBuilder().setHouseChange(change.setKey("" + revision)).build());
      }
    }
    return lost;
  }

  private static List<HouseChange.Builder> differences(List<Fact> facts, HouseCopy copy) {
    Map<String, HouseChange> recorded = new TreeMap<>();
    facts.stream()
        .map(Fact::getHouseChange)
        .filter(change -> change.getHouse().equals(copy.getHouse()))
        .forEach(change -> recorded.put(subject(change), change));
    recorded.values().removeIf(change -> change.getWebhook().getDeleted());
    List<HouseChange.Builder> changes = new ArrayList<>();
    for (HouseChange copied : copy.getSubjectsList()) {
      HouseChange last = recorded.remove(subject(copied));
      if (last == null || !agree(last, copied)) {
        changes.add(copied.toBuilder().setCreated(last == null));
      }
    }
    for (HouseChange gone : recorded.values()) {
      if (gone.hasWebhook()) {
        var deletion = HouseChange.newBuilder();
        deletion.getWebhookBuilder().setId(gone.getWebhook().getId()).setDeleted(true);
        changes.add(deletion);
      }
    }
    return changes;
  }

  private static String subject(HouseChange change) {
    return change.getSubjectCase() + change.getWebhook().getId() + change.getBidder().getBidder();
  }

  private static Endpoint address(HouseChange change) {
    return change.getAccounts().toBuilder().clearRevision().build();
  }

  private static Webhook webhook(HouseChange change) {
    var webhook = change.getWebhook().toBuilder().clearOwedLoss();
    webhook.getEndpointBuilder().clearRevision();
    return webhook.build();
  }

  private static boolean agree(HouseChange recorded, HouseChange copied) {
    return address(recorded).equals(address(copied))
        && recorded.getRevision() >= copied.getAccounts().getRevision()
        && webhook(recorded).equals(webhook(copied))
        && recorded.getRetention().equals(copied.getRetention())
        && recorded.getBidder().getStatus() == copied.getBidder().getStatus();
  }
}
