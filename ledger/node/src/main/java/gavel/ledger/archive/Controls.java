package gavel.ledger.archive;

import static gavel.ledger.archive.ObjectNames.hex;
import static gavel.ledger.archive.ObjectNames.parse;

import com.google.protobuf.ByteString;
import gavel.ports.ObjectStore;
import gavel.protocol.directory.ArchivePolicy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The empty objects that say who may archive, as one listing found them. A writer lists them after
 * each write, and a recovery writes one before it reads. So either the writer sees that it is shut
 * out, or the recovery sees the write.
 *
 * <pre>
 * policy-GENERATION-ID-SHARDS    this store is the one that an ArchivePolicy names
 * fence-GENERATION-SHARD-TOKEN   a vouch has shut the shard's lower tokens out
 * unbound-SHARD-TOKEN            a vouch has begun, so no absence of a lower token holds
 * sealed                         a restore has shut everyone out
 * call-ID, answer-ID             a restore asks whether any node is at work, and one is
 * probe                          written twice, to try the store's conditional writes
 * </pre>
 */
final class Controls {
  private static final String SEALED = "sealed";
  private static final String PROBE = "probe";

  private record Fenced(long generation, long shard) {}

  private final List<ArchivePolicy> policies = new ArrayList<>();
  private final Map<Fenced, Long> fences = new HashMap<>();
  private final Map<Long, Long> unbound = new HashMap<>();
  private final Set<String> calls = new TreeSet<>();
  private final Set<String> answers = new TreeSet<>();
  private boolean sealed;

  private Controls(List<String> names) {
    for (String name : names) {
      String[] fields = ObjectNames.fields(name);
      switch (fields[0]) {
        case "policy" ->
            policies.add(
                ArchivePolicy.newBuilder()
                    .setGeneration((int) parse(fields[1]))
                    .setId(fields[2])
                    .setEarlierShards((int) parse(fields[3]))
                    .build());
        case "fence" ->
            fences.merge(
                new Fenced(parse(fields[1]), parse(fields[2])), parse(fields[3]), Math::max);
        case "unbound" -> unbound.merge(parse(fields[1]), parse(fields[2]), Math::max);
        case "call" -> calls.add(fields[1]);
        case "answer" -> answers.add(fields[1]);
        case SEALED -> sealed = true;
        default -> {}
      }
    }
  }

  static Controls read(ObjectStore store, ObjectNames names) throws IOException {
    return new Controls(store.list(names.controls()));
  }

  static void adopt(ObjectStore store, ObjectNames names, ArchivePolicy policy) throws IOException {
    store.create(nameOf(policy, names), ByteString.EMPTY);
  }

  /** Fails unless the store keeps the first of two writes. It writes only an empty object. */
  static void probe(ObjectStore store, ObjectNames names) throws IOException {
    create(store, names, PROBE);
    if (create(store, names, PROBE)) {
      throw new IOException("the store overwrites an object when it is asked only to create one");
    }
  }

  static String nameOf(ArchivePolicy policy, ObjectNames names) {
    return names.controls()
        + String.join(
            "-",
            "policy",
            hex(policy.getGeneration()),
            policy.getId(),
            hex(policy.getEarlierShards()));
  }

  static void fence(ObjectStore store, ObjectNames names, int generation, int shard, long token)
      throws IOException {
    create(store, names, "fence", hex(generation), hex(shard), hex(token));
  }

  static boolean unbind(ObjectStore store, ObjectNames names, int shard, long token)
      throws IOException {
    return create(store, names, "unbound", hex(shard), hex(token));
  }

  static void call(ObjectStore store, ObjectNames names, String id) throws IOException {
    create(store, names, "call", id);
  }

  void answerCalls(ObjectStore store, ObjectNames names) throws IOException {
    for (String id : calls) {
      if (!isAnswered(id)) {
        create(store, names, "answer", id);
      }
    }
  }

  boolean isAnswered(String call) {
    return answers.contains(call);
  }

  /** Returns whether it was not sealed yet. */
  static boolean seal(ObjectStore store, ObjectNames names) throws IOException {
    return create(store, names, SEALED);
  }

  private static boolean create(ObjectStore store, ObjectNames names, String... fields)
      throws IOException {
    return store.create(names.controls() + String.join("-", fields), ByteString.EMPTY);
  }

  /** Adds the seal and the fences that another listing found. */
  void keepBarsOf(Controls other) {
    sealed |= other.sealed;
    other.fences.forEach((fenced, token) -> fences.merge(fenced, token, Math::max));
  }

  boolean isSealed() {
    return sealed;
  }

  boolean isNamedBy(ArchivePolicy policy) {
    return hasPolicy(policy.getId());
  }

  boolean hasPolicy(String id) {
    return policies.stream().anyMatch(it -> it.getId().equals(id));
  }

  /** The policy of the highest generation, with no id if the store has none. */
  ArchivePolicy newest() {
    return policies.isEmpty() ? ArchivePolicy.getDefaultInstance() : policies.getLast();
  }

  ArchivePolicy oldest() {
    return policies.isEmpty() ? ArchivePolicy.getDefaultInstance() : policies.getFirst();
  }

  /** The lowest token that may archive the shard. */
  long fenceOf(int generation, int shard) {
    return fences.getOrDefault(new Fenced(generation, shard), 0L);
  }

  /** The highest token from which a vouch has gone on in the shard, or may have. */
  long vouchedTokenOf(int shard) {
    return fences.entrySet().stream()
        .filter(fence -> fence.getKey().shard() == shard)
        .mapToLong(Map.Entry::getValue)
        .reduce(unbound.getOrDefault((long) shard, 0L), Math::max);
  }

  long highestFence() {
    return fences.values().stream().reduce(0L, Math::max);
  }
}
