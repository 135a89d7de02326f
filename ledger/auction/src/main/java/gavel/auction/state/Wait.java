package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.ports.Results;
import gavel.protocol.auction.Result;

/** Why a command cannot be decided yet. Nothing is stored under its key, so a copy may succeed. */
public enum Wait implements Answer, Results.Deferral {
  /** An end has passed but may yet move. The owner logs the command again once it knows. */
  OPEN_END(Code.OUTCOME_UNKNOWN.result("the lot's end may yet move; retry with the same key")),

  /** The owner logs the command again once the sale's strike, if it has one, has ended. */
  STRIKE(
      Code.OUTCOME_UNKNOWN.result("a lot's bids are being carried over; retry with the same key")),

  /**
   * The command's own strike has begun. Its gateway repeats it, since closes would wait for the
   * whole strike if the owner kept it.
   */
  OWN_STRIKE(
      Code.OUTCOME_UNKNOWN.result(
          "the lot's bids are being carried over; retry with the same key")),

  /** The sale is busy with an import or its end. The gateway repeats the command, or the query. */
  IMPORT(Code.IMPORTING.result("the sale is busy with an import; try again shortly")),

  /** The entry's answers are too long already. The client repeats the command. */
  FULL_ENTRY(Code.OUTCOME_UNKNOWN.result("the shard is busy; retry with the same key"));

  @SuppressWarnings("ImmutableEnumChecker") // Messages are immutable.
  private final Result result;

  @SuppressWarnings("ImmutableEnumChecker")
  private final ByteString bytes;

  Wait(Result result) {
    this.result = result;
    bytes = result.toByteString();
  }

  /** What the sender is told, if nobody keeps the command for them. */
  public Result result() {
    return result;
  }

  @Override
  public ByteString bytes() {
    return bytes;
  }
}
