package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.house.Profile;
import org.junit.jupiter.api.Test;

class ProfileRevisionTest {
  private static long save(Saleroom room, String name) {
    var save = room.bidder("ada").setSaveProfile(Profile.newBuilder().setName(name));
    return accepted(room.send(save)).getProfile().getRevision();
  }

  @Test
  void noRevisionThatARestoreLostIsUsedAgain() {
    Saleroom lost = Saleroom.of(Saleroom.terms());
    Saleroom restored = Saleroom.of(Saleroom.terms());
    assertThat(save(restored, "Ada")).isEqualTo(save(lost, "Ada"));
    restored.entry(OwnerCommands.restored(1));
    assertThat(save(restored, "Ada Moss")).isGreaterThan(save(lost, "Ada Marr"));
  }
}
