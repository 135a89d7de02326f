package gavel.consensus;

/**
 * What a leader knows about another member.
 *
 * @param match the peer has synced the leader's log through this index
 * @param applied it had applied this much when it last answered a heartbeat
 * @param active whether it has answered within an election timeout
 */
public record PeerStatus(
    String name, boolean voter, long match, long applied, boolean proven, boolean active) {}
