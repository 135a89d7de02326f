package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.house.Profile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Staff change a bidder of one sale while the archive's store is down. */
class ArchivedDeclineTest {
  enum Form {
    ALONE,
    LIST,
    FILE
  }

  private final ArchivedSale sale = new ArchivedSale(1, 3);
  private final List<Result> answers = new ArrayList<>();

  @BeforeEach
  void registerAnn() {
    put(Form.ALONE, ann().setName("Ann").setStatus(RegistrationStatus.APPROVED));
    sale.await(sale.clients::isIdle);
    answers.clear();
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
  }

  @ParameterizedTest
  @CsvSource({"ALONE, true", "ALONE, false", "LIST, true", "FILE, true"})
  void aDeclineOrAnErasureIsConfirmedOnlyOnceARestoreWouldHaveIt(Form form, boolean declines)
      throws IOException {
    Registration before = registration();
    put(form, declines ? ann().setStatus(RegistrationStatus.DECLINED) : ann().setClearName(true));
    sale.world.run(A_WHILE_MILLIS);
    Registration inForce = registration();
    assertThat(inForce).isNotEqualTo(before);
    sale.owner().stop(false);
    sale.world.run(A_WHILE_MILLIS);
    assertThat(answers).isEmpty();

    sale.store.health = SimStore.Health.UP;
    sale.await(sale.clients::isIdle);
    sale.loseEverythingAndRestore();

    assertThat(answers).singleElement().matches(it -> !it.hasRefusal());
    assertThat(registration()).isEqualTo(inForce);
  }

  @ParameterizedTest
  @EnumSource
  void anApprovalDoesNotWait(Form form) {
    put(form, ann().setBidder("ben").setStatus(RegistrationStatus.APPROVED));
    sale.await(sale.clients::isIdle);

    assertThat(answers).singleElement().matches(it -> !it.hasRefusal());
  }

  @Test
  void aProfileIsMadeAtOnceButClearedOnlyOnceTheArchiveHasThat() {
    save(Profile.newBuilder().setName("Ann"));
    sale.await(sale.clients::isIdle);
    save(Profile.newBuilder());
    sale.world.run(A_WHILE_MILLIS);
    assertThat(answers).hasSize(1);

    sale.store.health = SimStore.Health.UP;
    sale.await(sale.clients::isIdle);
    assertThat(answers).map(it -> it.getProfile().getRevision()).containsExactly(1L, 2L);
  }

  private void save(Profile.Builder profile) {
    var command = sale.clients.fromStaff(LOT.sale(), Command.newBuilder().setSaveProfile(profile));
    Actor.Builder ann = command.getActor().toBuilder().setSubject("ann").setRole(Actor.Role.BIDDER);
    sale.clients.insist(command.toBuilder().setActor(ann).build(), answers::add);
  }

  private static BidderSpec.Builder ann() {
    return BidderSpec.newBuilder().setBidder("ann");
  }

  private void put(Form form, BidderSpec.Builder bidder) {
    var command = Command.newBuilder();
    if (form == Form.ALONE) {
      sale.clients.staff(LOT.sale(), command.setPutBidder(bidder), answers::add);
    } else {
      command.getPutBiddersBuilder().addBidders(bidder).setFromFile(form == Form.FILE);
      sale.clients.list(LOT.sale(), command, answers::add);
    }
  }

  private Registration registration() {
    List<Result> read = new ArrayList<>();
    sale.clients.query(Messages.query(Query.Kind.REGISTRATION, LOT).setBidder("ann"), read::add);
    sale.await(() -> !read.isEmpty());
    assertThat(read.getFirst().hasRegistration()).as("%s", read).isTrue();
    return read.getFirst().getRegistration();
  }
}
