package gavel.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.AccountsAddresses;
import gavel.protocol.LostAddress;
import gavel.protocol.house.FormerAccounts;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A system took over at 100, and a recovery has lost its address. */
class PresumedAddressTest {
  private static final String NAME = LostAddress.name(100);

  private final List<HouseChange> changes = new ArrayList<>();

  @Test
  void theLostSystemKeepsOnlyLotsFromBeforeTheVouchHoweverManyMovesFollow() {
    lose(200);
    put(300, "b", "");
    put(400, "c", "");
    waive(500);
    assertThat(List.of(100, 199, 200, 399, 400))
        .map(this::urlAt)
        .containsExactly("", "", "b", "b", "c");

    put(600, "a", NAME);
    put(700, "c", "");
    assertThat(List.of(100, 200, 400)).map(this::urlAt).containsExactly("a", "b", "c");
  }

  @Test
  void aRestoreSetsItAsideOnceBeforeAnyUrlIsGiven() {
    lose(50);
    waive(200);
    assertThat(PresumedAddress.setAside(changes, 250)).isEmpty();
    put(300, "b", "");

    assertThat(List.of(100, 199, 200)).map(this::urlAt).containsExactly("", "", "b");
    assertThat(PresumedAddress.setAside(changes, 400)).isEmpty();
  }

  @Test
  void anAdminsWordStands() {
    lose(200);
    put(300, "a", NAME);
    assertThat(PresumedAddress.setAside(changes, 400)).isEmpty();
  }

  @Test
  void replacingAPresumedUrlIsNoWordOnTheLostSystem() {
    lose(200);
    put(300, "x", "");
    put(400, "b", "x");
    waive(500);
    assertThat(List.of(100, 200, 400)).map(this::urlAt).containsExactly("", "b", "b");
  }

  @Test
  void aHouseThatLostNoAddressIsLeftAlone() {
    assertThat(PresumedAddress.setAside(changes, 400)).isEmpty();
    put(300, "a", "");
    assertThat(PresumedAddress.setAside(changes, 400)).isEmpty();
  }

  private void lose(long at) {
    add(at, new HandOver("north", 100_000, 100).asLostAddress(List.of()).toBuilder());
  }

  private void waive(long at) {
    add(at, PresumedAddress.setAside(changes, at).orElseThrow().toBuilder());
  }

  private void put(long at, String url, String replaces) {
    var change = HouseChange.newBuilder().setHouse("north");
    change.getAccountsBuilder().setUrl(url).setSince(100);
    change.getReplacedBuilder().setUrl(replaces);
    add(at, change);
  }

  private void add(long at, HouseChange.Builder change) {
    changes.add(change.setAt(at).setRevision(100_001L + changes.size()).build());
  }

  private String urlAt(long time) {
    HouseState house = AccountsAddresses.after(changes.stream().map(HandOver::asCopied).toList());
    return AccountsAddresses.formerAt(house, time)
        .map(FormerAccounts::getAccounts)
        .orElse(house.getAccounts())
        .getUrl();
  }
}
