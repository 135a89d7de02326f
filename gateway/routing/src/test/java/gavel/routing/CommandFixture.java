package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.protocol.wire.Reply;

/** A router that is given commands. */
abstract class CommandFixture extends RouterFixture {
  static final ByteString BID = ByteString.copyFromUtf8("bid");

  void bid() {
    router.command("sale", BID, this::hear);
  }

  static Reply.Builder status(Reply.Status status) {
    return Reply.newBuilder().setStatus(status);
  }
}
