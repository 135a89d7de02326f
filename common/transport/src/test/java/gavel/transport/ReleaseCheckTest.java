package gavel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link.Role;
import gavel.ports.Release;
import gavel.protocol.handshake.Greeting;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.LedgerList;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.PeerHeartbeat;
import gavel.protocol.wire.Replication;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each case is what a release sends first on a link. */
class ReleaseCheckTest {
  private static final Message REQUEST = message().setRequest(Request.getDefaultInstance()).build();
  private static final Message HEARTBEAT =
      message().setHeartbeat(GatewayHeartbeat.getDefaultInstance()).build();
  private static final Message ENTRIES =
      message().setReplication(Replication.getDefaultInstance()).build();

  @Test
  void aLedgerHearsAnotherOnlyFromTheThirdFormatOn() {
    assertThat(delivered(Role.LEDGER, peerHeartbeat(3), ENTRIES)).isEqualTo(2);
    assertThat(delivered(Role.LEDGER, peerHeartbeat(2), ENTRIES)).isZero();
    assertThat(delivered(Role.LEDGER, ENTRIES, peerHeartbeat(0))).isZero();
  }

  @Test
  void aGatewayHearsALedgerOnlyIfItsLedgerListComesFirst() {
    Message ledgerList = message().setLedgerList(LedgerList.getDefaultInstance()).build();

    assertThat(delivered(Role.LEDGER, ledgerList, HEARTBEAT)).isEqualTo(2);
    assertThat(delivered(Role.LEDGER, Message.getDefaultInstance(), HEARTBEAT)).isEqualTo(2);
    assertThat(delivered(Role.LEDGER, HEARTBEAT, HEARTBEAT)).isZero();
  }

  @Test
  void aLedgerHearsAGatewayOnlyIfItsWatermarksAreDated() {
    Message locate = message().setLocate(Locate.getDefaultInstance()).build();
    Message dated = message().setWatermark(Watermark.newBuilder().setSentAt(0)).build();
    Message undated = message().setWatermark(Watermark.getDefaultInstance()).build();

    assertThat(delivered(Role.GATEWAY, locate, dated, REQUEST)).isEqualTo(3);
    assertThat(delivered(Role.GATEWAY, undated, REQUEST)).isZero();
    assertThat(delivered(Role.GATEWAY, REQUEST)).isZero();
  }

  @Test
  void aProgramThatNamesItsFormatIsTakenAtItsWord() {
    var check = new ReleaseCheck();
    check.greeted(Greeting.newBuilder().setFormat(Release.FORMAT).build());

    assertThat(check.passes(Role.GATEWAY, REQUEST)).isTrue();
    assertThat(check.format()).isEqualTo(Release.FORMAT);
  }

  private static long delivered(Role sender, Message... messages) {
    var check = new ReleaseCheck();
    check.greeted(Greeting.getDefaultInstance());
    return Stream.of(messages).filter(message -> check.passes(sender, message)).count();
  }

  private static Message peerHeartbeat(int format) {
    return message().setPeerHeartbeat(PeerHeartbeat.newBuilder().setFormat(format)).build();
  }

  private static Message.Builder message() {
    return Message.newBuilder();
  }
}
