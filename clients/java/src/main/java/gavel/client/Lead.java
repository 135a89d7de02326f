package gavel.client;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Whether a stream's bidder leads one lot. It sees to it that the listener gets one {@code outbid}
 * for each lead that is lost, also where no gateway would send one.
 */
final class Lead {
  private final LotStream.Listener listener;

  /** The bidder who was last said to lead, until the listener is told of their being outbid. */
  private @Nullable String leader;

  /** Whether that was said since the last sign-in, so that the gateway sends {@code outbid}. */
  private boolean leadsHere;

  /** Up to this version, a standing has taken the place of the gateway's {@code outbid}. */
  private long outbidBy = -1;

  /** The version of the last {@code outbid} or {@code passed} that the listener got. */
  private long toldOutbid = -1;

  /** The latest version at which a receipt or a notice for this stream's token said "leading". */
  private long ledAt = -1;

  /** The latest version and price at which this sign-in's bidder is known not to lead. */
  private @Nullable ObjectNode trailing;

  /** Whether the lot has closed unsold. A standing still says that its highest bidder leads. */
  private boolean passed;

  Lead(LotStream.Listener listener) {
    this.listener = listener;
  }

  void forgetReceipts() {
    ledAt = -1;
  }

  void forgetStanding() {
    trailing = null;
  }

  void signingIn() {
    leadsHere = false;
    forgetStanding();
  }

  void takeLead(long version) {
    ledAt = Math.max(ledAt, version);
    reportUnseenLead();
  }

  void takeState(LotState state) {
    passed &= !state.status().equals("open");
    if (trailing != null) {
      trailing.put("version", state.version()).put("price", state.price());
      reportUnseenLead();
    }
  }

  /** After a reconnect or a refused token, no {@code outbid} comes for a lead lost before. */
  void takeStanding(ObjectNode standing) {
    String bidder = standing.path("bidder").asString();
    boolean leads = standing.path("leads").asBoolean();
    trailing = leads ? null : standing.deepCopy();
    if (leads) {
      leader = passed ? null : bidder;
      leadsHere = true;
    } else if (!bidder.equals(leader)) {
      leader = null;
    } else if (!leadsHere) {
      standInForOutbid(standing);
    }
    reportUnseenLead();
  }

  void takeOutbid(JsonNode notice) {
    if (leader != null || notice.path("version").asLong(0) > outbidBy) {
      leader = null;
      toldOutbid = notice.path("version").asLong(0);
      listener.notice(notice);
    }
  }

  /** The lot closed unsold, so a later sale of it outbids nobody. */
  void takePass(long version) {
    passed = true;
    leader = null;
    toldOutbid = version;
  }

  private void reportUnseenLead() {
    if (trailing != null
        && leader == null
        && toldOutbid < ledAt
        && ledAt < trailing.path("version").asLong(0)) {
      standInForOutbid(trailing.deepCopy());
    }
  }

  private void standInForOutbid(ObjectNode standing) {
    takeOutbid(standing.retain("sale", "lot", "version", "price", "reason").put("type", "outbid"));
    outbidBy = standing.path("version").asLong(-1);
  }
}
