package gavel.consensus;

import gavel.protocol.raft.Absence;
import java.util.List;

/**
 * What a survey needs from the store before it can do without the absent. The host writes this
 * node's claim, and only then lists the releases. A list from before the query will not do.
 *
 * @param present the members that the absence does not name
 * @param logTerm the last term of the log that would be adopted
 */
public record ReleaseQuery(
    long incarnation, long round, Absence absence, List<String> present, long logTerm) {}
