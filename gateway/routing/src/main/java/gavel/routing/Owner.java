package gavel.routing;

import java.util.List;

/** The node that a quorum confirmed as a shard's owner, and the names of the voting replicas. */
public record Owner(int shard, String node, long token, List<String> replicas) {}
