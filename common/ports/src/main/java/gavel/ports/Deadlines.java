package gavel.ports;

/**
 * The servers' times that depend on one another, in milliseconds. A few are chosen, the rest follow
 * from them, and the ladders at the end state the order that must hold.
 *
 * <p>A client is promised an answer within {@link #ANSWER}. Each stage gives up before the one that
 * waits for it does, so that a refusal comes from the stage that knows why.
 */
public final class Deadlines {
  public static final long ANSWER = 3000;

  /** Time that is given back keeps a lot open for this long. The stored rules fix it. */
  public static final long GAP = 2000;

  /** Enough for an answer to travel back through a busy stage. */
  private static final long STEP = 500;

  /** A bid that is read this long before an end is promised to count. */
  private static final long IN_TIME = 100;

  /** How often a ledger node and a lane tell each other how they stand. */
  public static final long GATEWAY_HEARTBEAT = 200;

  /** How often ledger nodes tell each other how they stand. */
  public static final long PEER_HEARTBEAT = 100;

  /** The default election timeout. */
  public static final int ELECTION = 350;

  /** How often an owner asks the bundled receiver whether it still has what it booked. */
  public static final long BOOKS_POLL = 2000;

  // Requests

  /** A lane gives up on a request, counted from when it was read. */
  public static final long CALL = ANSWER - STEP - GATEWAY_HEARTBEAT;

  /**
   * A request that was put off gets this long, however late it is. Decoding it was most of its
   * cost, so a lane that refused all late requests would stay late, and decide none.
   */
  public static final long LEAST_CALL = ANSWER - CALL;

  /** A lane gives up on a command whose shard has no owner. */
  public static final long FAILOVER = GAP;

  /** An owner gives up on a command that waits for an end to become final. */
  public static final long UNDECIDED = CALL - STEP;

  /** An owner and a lane that have not heard each other for this long give each other up. */
  public static final long SILENCE = GAP - STEP;

  /** A command that is still queued, for credit or for the log, is refused. */
  public static final long QUEUE = CALL - 2 * STEP;

  /** A stream's bids or a read that have waited this long for their turn are refused. */
  public static final long TURN = ANSWER - FAILOVER;

  /** So long without an owner is an outage. It allows for one failover straight after another. */
  public static final long OUTAGE = 2 * FAILOVER;

  /**
   * A lane gives up on a command during an outage. This slows retries, keeps some bids ready for
   * the next owner, and is too short for clients to send pings or copies.
   */
  public static final long OUTAGE_CALL = STEP / 2;

  /** A ledger node gives up on one question to another. */
  public static final long PEER_CALL = STEP;

  /** A ledger node gives up on the directory, over all its attempts. */
  public static final long DIRECTORY_CALL = 2 * PEER_CALL + GATEWAY_HEARTBEAT;

  /** A node that lacks a sale may be waiting for the directory, so a lane asks others too. */
  public static final long LOCATE_AGAIN = DIRECTORY_CALL / 3;

  // Elections

  /** Most failovers take less than this. */
  public static final long USUAL_FAILOVER = 2 * ELECTION;

  /** After this a shard without a leader is not merely electing one. */
  public static final long ELECTING = USUAL_FAILOVER + PEER_HEARTBEAT / 2;

  /** The most extra silence that a starved node may ask for, and still be replaced in time. */
  public static final long CPU_GRACE = FAILOVER - longestElection(ELECTION) - ELECTION;

  // Links

  /** A link looks for signs of life this often. */
  public static final int LINK_TICK = (int) STEP;

  /** A dial fails. A fresh one beats waiting for the kernel to repeat a SYN ever more slowly. */
  public static final int CONNECT = 2 * LINK_TICK;

  /** A server gives up a connection whose handshake has not finished. */
  public static final int HANDSHAKE = 20 * LINK_TICK;

  /** A lane dials again beside a dial that hangs, which TCP would take a second to repeat. */
  public static final long DIAL_AFRESH = CONNECT * 3L / 5;

  /** A link that has carried nothing for this long is closed. */
  public static final int DEAD_LINK = 5 * LINK_TICK;

  /** By now both ends have given a dead link up, and one that is running has dialled again. */
  public static final long RELINK = DEAD_LINK + STEP;

  /** The longest wait between two heartbeats of a node that is sound but busy. */
  public static final long LATE_HEARTBEAT = GATEWAY_HEARTBEAT + GATEWAY_HEARTBEAT / 4;

  /** An owner that has been silent for this long is not merely busy. */
  public static final long MISSED_HEARTBEATS = GATEWAY_HEARTBEAT + LATE_HEARTBEAT;

  /** A node that has been silent for this long is a poor one to ask. */
  public static final long QUIET_NODE = 3 * GATEWAY_HEARTBEAT;

  /** A lane dials a silent node again, while there is time to repeat its calls. */
  public static final long SECOND_LINK = QUIET_NODE + GATEWAY_HEARTBEAT;

  /** The second link has had its chance, so the lane tries relays before its owners give it up. */
  public static final long RELAY = SECOND_LINK + GATEWAY_HEARTBEAT;

  /** What a heartbeat said, of shards, clocks or its sender's name, no longer counts. */
  public static final long STALE = 5 * GATEWAY_HEARTBEAT;

  // Joining

  /** How often members call the nodes that they once knew. */
  public static final long RECALL = STEP / 2;

  /** An empty node that has listened for this long would have been called. */
  public static final long LISTEN = 4 * RECALL;

  /** The same, if the callers must first give up a dial. */
  public static final long LISTEN_AFTER_DIAL = CONNECT + 2 * RECALL;

  /** Once a member has answered, a frozen seed delays a start by no more than this. */
  public static final long STRAGGLER = CONNECT;

  /** A seed whose silence can hide nothing is waited for this long, which allows for two dials. */
  public static final long SILENT_SEED = 2L * CONNECT;

  /** A lost cluster's nodes are silent for good, but a live one's may only be restarting. */
  public static final long SILENT_SEED_AFTER_RESTORE = 4 * SILENT_SEED;

  // Closing and settling

  /**
   * What an owner adds to the lanes' watermarks. The promise leaves a bid's last moments to chance.
   * Using most of them lets the watermarks arrive by the end, so a healthy close waits for nothing.
   */
  public static final long SLACK = IN_TIME * 4 / 5;

  /** An owner with open lots logs an entry this often, so that a lull is not taken for a gap. */
  public static final long IDLE_ENTRY = GAP / 2;

  /** By now a ledger that is at work has called its receiver. */
  public static final long BOOKS_CALLED = BOOKS_POLL + STEP;

  // Leases

  /** A lane whose round trip takes longer than this is lagging. */
  public static final long LAG = STEP / 2;

  /**
   * So is one that is not busy, if a round trip takes this much longer than the last. Linux waits
   * 200 ms or more to send a lost packet again.
   */
  public static final long RETRANSMISSION = 180;

  /** A lane that has said nothing for this long has missed a heartbeat. */
  public static final long QUIET = STEP;

  /** A lane counts as sick for this long after each symptom. */
  public static final long SYMPTOM = 2 * STEP;

  /** A lane whose lease is revoked is waited for this long more, while its bidders move. */
  public static final long NOTICE = GAP;

  /** A revoked lease that is still not released expires. */
  public static final long REVOKE = NOTICE + SILENCE + STEP;

  /** An end waits this long for a lane with no lease whose bidders are using its sale. */
  public static final long STRAGGLING = SILENCE - GATEWAY_HEARTBEAT;

  /** So much lagging has a lease revoked. Turning bids away counts half. */
  public static final long SICKNESS = 5 * SYMPTOM;

  /** A broadcaster asks for a lease only after this long without a hitch. */
  public static final long FIT = SICKNESS;

  /** The spell of health after which a gateway regains a lease that it has lost once. */
  public static final long FIRST_SPELL = 2 * SYMPTOM;

  public static final long SECOND_SPELL = 10 * FIRST_SPELL;

  /** Losing a lease that was held for this long is no relapse. */
  public static final long FORGIVEN = 3 * SECOND_SPELL;

  public static final long LAST_SPELL = 5 * FORGIVEN;

  /** A gateway on probation is forgotten if it is gone this long after its last strike. */
  public static final long FORGOTTEN = 2 * LAST_SPELL;

  /** A guest gives its lease up this long after a bidder last showed interest in the shard. */
  public static final long VISIT = 300_000;

  /** How often a gateway says what it can carry, and lists of gateways are renewed, at most. */
  public static final long OFFER = 1000;

  /** A guest is a way in to a sale for this long after a bidder last showed interest in it. */
  public static final long IN_USE = 10_000;

  /** How often interest that goes on, such as a watch, is counted afresh. */
  public static final long REVISIT = IN_USE / 2;

  /** Refusals, and a closed link's last report, are kept until every owner has read them. */
  public static final long LAST_WORD = 2 * SICKNESS;

  // Doors

  /** A lane's door is jammed once a new connection has waited this long for its handshake. */
  public static final long DOOR = STEP;

  /**
   * A connection that may bring a bid is reset. A bid that waited for it in its browser, which
   * opens only a few, can then wait as long for the next and still be answered in time.
   */
  public static final long TURNED_AWAY = TURN;

  /** By now a connection has been turned away, or has had its handshake and sent its bid. */
  public static final long LONGEST_ENTRY = TURNED_AWAY + STEP;

  /** A crowd that a fault has cut off dials within this time, and never pauses for longer. */
  public static final long RETURN = 10_000;

  /** Jammed doors keep an outage open for at most this long after its last fault. */
  public static final long LONGEST_RETURN = 120_000;

  /** With no fault, they keep lots open for this long in each {@link #JAM_PERIOD}. */
  public static final long JAM_ALLOWANCE = 30_000;

  public static final long JAM_PERIOD = 600_000;

  // Revoking tokens

  /** A revocation is promised to hold at every gateway within this time. */
  private static final long REVOCATION = 5000;

  /** How often a gateway asks for new revocations. */
  public static final long REVOCATION_POLL = STEP / 2;

  /** A gateway gives up on asking the directory's owner for them. */
  public static final long REVOCATION_CALL = 4 * REVOCATION_POLL;

  /** A gateway that stood still for longer doubts its list. A shorter stall leaves time to ask. */
  public static final long REVOCATION_STALL = REVOCATION - 2 * REVOCATION_CALL;

  // The archive

  /** Commands gather for this long, which is most of what a restore can lose. */
  public static final long ARCHIVE_GATHER = 200;

  /** Entries with no command only move the clock, so several share a write. */
  public static final long ARCHIVE_IDLE = 10 * IDLE_ENTRY;

  /** A failed call to the store is repeated. */
  public static final long ARCHIVE_RETRY = STEP / 2;

  /** How soon an idle node learns of a seal. */
  public static final long SEAL_POLL = 2000;

  /** A node that has stood still for this long may have been given up for lost. */
  public static final long ARCHIVE_STALL = FAILOVER;

  /** A node that trusts its disk waits this long to learn of a seal, or of a shard's tail. */
  public static final long ARCHIVE_WAIT = SEAL_POLL + 2 * STEP;

  /** An owner that has open lots and reaches the store writes to it within this time. */
  public static final long ARCHIVE_STILL = ARCHIVE_IDLE + 2 * IDLE_ENTRY;

  /** How often a replica with no leader reads its shard's tail. */
  public static final long TAIL_POLL = ARCHIVE_WAIT / 3;

  /** A replica that has not asked for the tail for this long begins another wait. */
  public static final long TAIL_LAPSE = 2 * TAIL_POLL;

  /** A member that has been silent for this long is logged as absent. A restart takes less. */
  public static final long ABSENT = 5 * STALE;

  /** A node that stops within this time of {@code gavel leave} takes its machine to be stopping. */
  public static final long LEAVE = 6 * ABSENT;

  /** It then waits this long at most for its shards to log who is absent. */
  public static final long LEAVING = 3 * STALE;

  /** A call to S3 fails after this much silence. */
  public static final long STORE_CALL = 10_000;

  /** A store is reported silent. */
  public static final long STORE_SILENCE = STORE_CALL * 3 / 2;

  /** A snapshot's upload is given up, since its cursor keeps old files on the disk. */
  public static final long STUCK_UPLOAD = 2 * STORE_SILENCE;

  /** A call to a folder fails. A sync shows no progress, so it has longer than a call to S3. */
  public static final long FOLDER_CALL = 6 * STORE_CALL;

  // Stopping

  /** What Kubernetes allows for a stop by default. */
  private static final long USUAL_STOP = 30_000;

  /** A process that has not stopped by now exits as it is. */
  public static final long LONGEST_STOP = 2 * USUAL_STOP;

  /** By default, a stopping gateway goes on serving for this long while its balancer notices. */
  public static final long DRAIN = 5000;

  public static final long LONGEST_DRAIN = LONGEST_STOP - USUAL_STOP;

  /** After the drain, a gateway gives its clients notice over at most this time. */
  public static final long LONGEST_SHED = USUAL_STOP / 2;

  /** Time for a client to open another connection before this one is closed. */
  public static final long SHED_NOTICE = 5000;

  /** Long enough for a client's last bid to come and be answered, and its connection to close. */
  public static final long SHED_GRACE = SHED_NOTICE + ANSWER + 2 * STEP;

  static {
    requireRising(TURN, QUEUE, SILENCE, UNDECIDED, FAILOVER, CALL, ANSWER);
    requireRising(GATEWAY_HEARTBEAT, LAG, QUIET, SYMPTOM, SILENCE, NOTICE, CALL, REVOKE, SICKNESS);
    requireRising(SILENCE, FIRST_SPELL, SECOND_SPELL, FORGIVEN, LAST_SPELL, FORGOTTEN);
    requireRising(OUTAGE_CALL, USUAL_FAILOVER, FAILOVER, OUTAGE);
    requireRising(LOCATE_AGAIN, PEER_CALL, DIRECTORY_CALL, CALL);
    requireRising(
        PEER_HEARTBEAT, ELECTION, longestElection(ELECTION), USUAL_FAILOVER, ELECTING, SILENCE);
    requireRising(
        GATEWAY_HEARTBEAT,
        LATE_HEARTBEAT,
        MISSED_HEARTBEATS,
        QUIET_NODE,
        SECOND_LINK,
        RELAY,
        SILENCE);
    requireRising(PEER_HEARTBEAT, MISSED_HEARTBEATS, STALE, SILENCE, DEAD_LINK, RELINK);
    requireRising(RECALL, LISTEN, LISTEN_AFTER_DIAL, SILENT_SEED);
    requireRising(STRAGGLER, SILENT_SEED, SILENT_SEED_AFTER_RESTORE);
    requireRising(DIAL_AFRESH, CONNECT, DEAD_LINK, HANDSHAKE);
    requireRising(LAG, STRAGGLING, SILENCE, UNDECIDED);
    requireRising(RELINK, REVOKE, LAST_WORD);
    requireRising(2 * TURNED_AWAY + LEAST_CALL, ANSWER);
    requireRising(DOOR, TURNED_AWAY, GAP, RETURN, JAM_ALLOWANCE, LONGEST_RETURN, JAM_PERIOD);
    requireRising(TURNED_AWAY, LONGEST_ENTRY, UNDECIDED);
    requireRising(OFFER, REVISIT, IN_USE, VISIT);
    requireRising(REVOCATION_POLL, REVOCATION_CALL, REVOCATION_STALL, REVOCATION);
    requireRising(ARCHIVE_GATHER, IDLE_ENTRY, ARCHIVE_IDLE);
    requireRising(ARCHIVE_RETRY, SEAL_POLL, ARCHIVE_WAIT);
    requireRising(TAIL_POLL, TAIL_LAPSE, ARCHIVE_WAIT, STORE_CALL, STORE_SILENCE, STUCK_UPLOAD);
    requireRising(DRAIN + LONGEST_SHED + SHED_GRACE, USUAL_STOP);
    requireRising(LONGEST_DRAIN + LONGEST_SHED + SHED_GRACE, LONGEST_STOP);
    requireRising(0, SLACK, IN_TIME);
    requireRising(0, CPU_GRACE, SILENCE);
    // An ordinary failover, even just before an idle entry is due, must not count as a pause.
    requireRising(IDLE_ENTRY + USUAL_FAILOVER, GAP);
  }

  private Deadlines() {}

  /** How long a command may queue for the log, if its lane will wait for so long. */
  public static long queueing(long timeout) {
    return Math.min(timeout, CALL) * QUEUE / CALL;
  }

  /**
   * How far stalls may stretch an election timeout. A machine that needs this much also needs the
   * rest of a second to replace a paused owner.
   */
  public static int longestElection(int usual) {
    return usual * 3 / 2;
  }

  static void requireRising(long... ladder) {
    for (int i = 1; i < ladder.length; i++) {
      if (ladder[i - 1] >= ladder[i]) {
        throw new IllegalStateException(ladder[i - 1] + " ms must be less than " + ladder[i]);
      }
    }
  }
}
