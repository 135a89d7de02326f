package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Update;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchRoutingTest extends RouterFixture implements Watcher {
  private static final Topic LOT = Topic.newBuilder().setSale("sale").setLot("1").build();

  @Test
  void aConfirmationServesOnlyThoseWhoWaitedWhenItWasAsked() {
    router.confirm(LOT, this::hear);
    router.confirm(LOT, this::hear);
    Request first = theRequestAt(a);
    router.confirm(LOT, this::hear);
    router.confirm(LOT, this::hear);
    assertThat(a.requests()).isEmpty();
    a.answer(first, "v1");
    assertThat(heard).containsExactly("v1", "v1");
    a.answer(theRequestAt(a), "v2");
    assertThat(heard).containsExactly("v1", "v1", "v2", "v2");
    assertThat(a.inbox).singleElement().matches(Message::hasUnwatch);
  }

  @Test
  void oneRoundConfirmsAllThatTheOwnerFollowsButServesNoRead() {
    List<Topic> page = followed(6);
    Topic absent = LOT.toBuilder().setLot("absent").build();
    router.watch(absent, this);
    a.answer(theRequestAt(a), "");
    List<Request> sent =
        together(
            () -> {
              page.forEach(topic -> router.confirmWatch(topic, this::hear));
              router.confirmWatch(absent, this::hear);
              router.confirm(page.getLast(), this::hear);
            });
    assertThat(sent)
        .filteredOn(request -> !request.getCatchUp())
        .extracting(Request::getWatch)
        .containsExactlyInAnyOrder(absent, page.getLast());
    Request round = sent.stream().filter(Request::getCatchUp).findAny().orElseThrow();
    router.confirmWatch(page.getFirst(), this::hear);
    assertThat(sent).hasSize(3);
    assertThat(heard).isEmpty();

    a.reply(round, caughtUp(1));
    assertThat(heard).as("not the one who came after it began").hasSize(5);
    assertThat(theRequestAt(a).getWatch()).isEqualTo(page.getFirst());
  }

  @Test
  void eachTopicHasItsOwnRoundIfTheOwnerHasNotCaughtUp() {
    List<Topic> page = followed(6);
    a.answer(confirmTogether(page), "v1");
    assertThat(heard).isEmpty();
    assertThat(a.requests()).hasSize(6).noneMatch(Request::getCatchUp);
  }

  @Test
  void aNewOwnersCatchingUpSaysNothingOfWhatTheOldOneFollowed() {
    confirmTogether(followed(6));
    b.own(2);
    b.reply(theRequestAt(b), caughtUp(2));
    assertThat(heard).isEmpty();
    assertThat(b.requests()).hasSize(6).noneMatch(Request::getCatchUp);
  }

  private List<Topic> followed(int count) {
    List<Topic> topics =
        IntStream.range(0, count).mapToObj(n -> LOT.toBuilder().setLot("" + n).build()).toList();
    for (Topic topic : topics) {
      router.watch(topic, this);
      a.answer(theRequestAt(a), "v1");
    }
    heard.clear();
    return topics;
  }

  private Request confirmTogether(List<Topic> topics) {
    List<Request> sent = together(() -> topics.forEach(it -> router.confirmWatch(it, this::hear)));
    assertThat(sent).singleElement().matches(Request::getCatchUp);
    return sent.getFirst();
  }

  private List<Request> together(Runnable turn) {
    heard.clear();
    turn.run();
    return a.requests();
  }

  private static Reply.Builder caughtUp(long fencingToken) {
    return Reply.newBuilder()
        .setFencingToken(fencingToken)
        .setResult(ByteString.copyFromUtf8("v1"))
        .setCaughtUp(true);
  }

  @Test
  void aLateWaiterGetsItsOwnThreeSeconds() {
    router.confirm(LOT, this::hear);
    cluster.pass(2000);
    router.confirm(LOT, this::hear);
    cluster.pass(2200);
    assertThat(heard).containsExactly("NO_QUORUM");
    cluster.pass(200);
    assertThat(heard).containsExactly("NO_QUORUM", "NO_QUORUM");
  }

  @Test
  void followsANewOwnerAndRefusesTheOldOnesUpdates() {
    watch();
    update(a, "v2");
    b.own(2);
    update(a, "fenced");
    b.answer(theRequestAt(b), "v3");
    update(b, "v4");
    assertThat(heard).containsExactly("v1", "v2", "v3", "v4");
  }

  @Test
  void isStaleFromASilentSecondUntilTheNextConfirmedView() {
    watch();
    a.silent = true;
    cluster.pass(900);
    assertThat(heard).containsExactly("v1");
    cluster.pass(5000);
    a.silent = false;
    a.heartbeat();
    assertThat(heard).containsExactly("v1", "stale");
    a.answer(theRequestAt(a), "v2");
    assertThat(heard).containsExactly("v1", "stale", "v2", "fresh");
  }

  @Test
  void watchesAgainOnANewLinkWithoutGoingStale() {
    watch();
    a.hangUp();
    a.answer(theRequestAt(a), "v2");
    cluster.pass(2000);
    assertThat(heard).containsExactly("v1", "v2");
  }

  @Test
  void aNewOwnerGetsManyWatchesAFewAtATimeAndLivelyOnesFirst() {
    for (int lot = 2; lot <= 1000; lot++) {
      router.watch(LOT.toBuilder().setLot("" + lot).build(), this);
      a.answer(theRequestAt(a), "");
    }
    watch();
    update(a, "v2");
    b.own(2);

    List<Request> first = b.requests();
    assertThat(first).hasSize(Rounds.IN_FLIGHT);
    assertThat(first.getFirst().getWatch()).isEqualTo(LOT);
    first.subList(0, 10).forEach(request -> b.answer(request, ""));
    assertThat(b.requests()).hasSize(10);

    heard.clear();
    cluster.pass(1100);
    assertThat(heard)
        .as("those that still wait are not passed off as current")
        .hasSize(1000 - Rounds.IN_FLIGHT - 10)
        .containsOnly("stale");
  }

  @Test
  void aReadDoesNotWaitBehindACrowdOfWatches() {
    for (int lot = 2; lot <= Subscriptions.MAX_WAITERS; lot++) {
      router.confirmWatch(LOT.toBuilder().setLot("" + lot).build(), _ -> {});
    }
    router.confirmWatch(LOT, _ -> {});
    List<Request> first = a.requests();
    router.confirm(LOT, this::hear);
    first.subList(0, 2).forEach(request -> a.answer(request, ""));
    a.requests().forEach(request -> a.answer(request, request.getWatch().getLot()));
    assertThat(heard).containsExactly("1");
  }

  @Test
  void aReadThatIsCrowdedOutIsNotToldThatThereIsNoQuorum() {
    for (int lot = 2; lot <= 1000; lot++) {
      router.confirm(LOT.toBuilder().setLot("" + lot).build(), _ -> {});
    }
    router.confirm(LOT, this::hear);
    for (int turn = 0; turn < 5; turn++) {
      a.requests().forEach(request -> a.answer(request, ""));
      cluster.pass(500);
    }
    assertThat(heard).containsExactly("OVERLOADED");
  }

  @Test
  void aReadThatARecoveryWithholdsSaysSo() {
    router.confirm(LOT, this::hear);
    var refusal = Reply.newBuilder().setStatus(Reply.Status.OVERLOADED);
    a.reply(theRequestAt(a), refusal.setResult(ByteString.copyFromUtf8("held")));
    assertThat(heard).containsExactly("RECOVERING");
  }

  @Test
  void triesARefusedWatchAgain() {
    router.watch(LOT, this);
    a.reply(theRequestAt(a), Reply.newBuilder().setStatus(Reply.Status.OVERLOADED));
    cluster.pass(500);
    a.answer(theRequestAt(a), "v1");
    assertThat(heard).containsExactly("stale", "v1", "fresh");
  }

  @Test
  void hearsNothingAfterUnwatching() {
    watch();
    router.unwatch(LOT);
    assertThat(a.inbox).singleElement().matches(Message::hasUnwatch);
    update(a, "v2");
    b.own(2);
    assertThat(b.requests()).isEmpty();
    assertThat(heard).containsExactly("v1");
  }

  @Test
  void aCrowdThatLeavesIsUnwatchedAFewAtATime() {
    watchMany(2000).forEach(router::unwatch);
    assertThat(unwatched()).hasSizeLessThan(500);
    cluster.pass(800);
    assertThat(unwatched()).hasSize(2000).doesNotHaveDuplicates();
  }

  @Test
  void aCrowdStopsLeavingWhileItsOwnerIsLate() {
    List<Topic> topics = watchMany(2000);
    a.silent = true;
    topics.forEach(router::unwatch);
    cluster.pass(700);
    assertThat(unwatched()).hasSizeLessThan(1000);
    a.silent = false;
    cluster.pass(1000);
    assertThat(unwatched()).hasSize(2000);
  }

  @Test
  void anUnwatchThatWaitsNeverEndsALaterWatch() {
    List<Topic> topics = watchMany(1000);
    topics.forEach(router::unwatch);
    router.watch(topics.getLast(), this);
    a.answer(theRequestAt(a), "v2");
    cluster.pass(800);
    assertThat(unwatched()).isNotEmpty().doesNotContain(topics.getLast());
    assertThat(heard).containsExactly("v2");
    router.unwatch(topics.getLast());
    assertThat(unwatched()).contains(topics.getLast());
  }

  @Test
  void aNewOwnerIsNotAskedForACrowdThatHasLeft() {
    watchMany(1000).forEach(router::unwatch);
    b.own(2);
    assertThat(b.requests()).isEmpty();
  }

  private List<Topic> watchMany(int count) {
    List<Topic> topics =
        IntStream.range(0, count).mapToObj(n -> LOT.toBuilder().setLot("" + n).build()).toList();
    for (Topic topic : topics) {
      router.watch(topic, this);
      a.answer(theRequestAt(a), "");
    }
    cluster.pass(50);
    return topics;
  }

  private List<Topic> unwatched() {
    return a.inbox.stream()
        .filter(Message::hasUnwatch)
        .map(message -> message.getUnwatch().getTopic())
        .toList();
  }

  private void watch() {
    router.watch(LOT, this);
    a.answer(theRequestAt(a), "v1");
  }

  private static void update(FakeCluster.Ledger from, String view) {
    var update =
        Update.newBuilder()
            .setShard(FakeCluster.SHARD)
            .setFencingToken(from.fencingToken)
            .setTopic(LOT);
    from.say(Message.newBuilder().setUpdate(update.setView(ByteString.copyFromUtf8(view))));
  }

  @Override
  public void updated(ByteString view) {
    heard.add(view.toStringUtf8());
  }

  @Override
  public void stale() {
    heard.add("stale");
  }

  @Override
  public void fresh() {
    heard.add("fresh");
  }
}
