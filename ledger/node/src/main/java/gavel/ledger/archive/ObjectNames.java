package gavel.ledger.archive;

import gavel.protocol.archive.Run;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * The layout of one cluster's objects. Numbers are in hexadecimal of one width, so names sort by
 * them.
 *
 * <pre>
 * clusters/CLUSTER-PARENT                      the cluster has begun to archive
 * CLUSTER/control/...                          see {@link Controls}
 * CLUSTER/absences/ID/...                      see {@link AbsenceRecords}
 * CLUSTER/log/STREAM/NUMBER-TIME-SHARDS-BYTES  a Segment
 * CLUSTER/runs/SHARD/GENERATION-TOKEN-...      a Run
 * CLUSTER/snapshots/TIME-STREAM-NUMBER/PART    Pairs
 * CLUSTER/past/..., shelves/...                see {@link Shelf}
 * CLUSTER/restores/NUMBER                      a RestorePlan, with this cluster as its parent
 * CLUSTER/loaded/NODE                          a LoadReport of the restore that made this cluster
 * CLUSTER/remarks/NODE                         Remarks of that restore
 * </pre>
 */
record ObjectNames(String cluster) {
  static final String CLUSTERS = "clusters/";

  /**
   * What a segment's name says, so that a reader need not fetch those that it has no use for.
   *
   * @param shards has the {@link #bit} of each shard with entries in it
   */
  record SegmentName(String name, long number, long time, long shards, long bytes) {
    static SegmentName of(String name) {
      String[] fields = fields(name);
      return new SegmentName(
          name, parse(fields[0]), parse(fields[1]), parse(fields[2]), parse(fields[3]));
    }

    boolean mayHold(int shard) {
      return (shards & bit(shard)) != 0;
    }
  }

  static long bit(int shard) {
    return 1L << (shard % Long.SIZE);
  }

  String begun(String parent) {
    return CLUSTERS + cluster + "-" + parent;
  }

  String controls() {
    return cluster + "/control/";
  }

  String absence(long id) {
    return cluster + "/absences/" + hex(id) + "/";
  }

  String log() {
    return cluster + "/log/";
  }

  String stream(String stream) {
    return log() + stream + "/";
  }

  /** Sorts just before the segment of that number. */
  String beforeSegment(String stream, long number) {
    return stream(stream) + hex(number);
  }

  String segment(String stream, long number, long time, long shards, long bytes) {
    return String.join("-", beforeSegment(stream, number), hex(time), hex(shards), hex(bytes));
  }

  String runs() {
    return cluster + "/runs/";
  }

  String runs(int shard) {
    return runs() + hex(shard) + "/";
  }

  String run(Run run, long number) {
    return runs(run.getShard())
        + String.join(
            "-", hex(run.getGeneration()), hex(run.getToken()), hex(number), run.getStream());
  }

  static long generationOfRun(String name) {
    return parse(fields(name)[0]);
  }

  static long tokenOfRun(String name) {
    return parse(fields(name)[1]);
  }

  int shardOfRun(String name) {
    return (int) parse(name.substring(runs().length(), name.lastIndexOf('/')));
  }

  String snapshots() {
    return cluster + "/snapshots/";
  }

  String snapshot(long time, String stream, long number) {
    return snapshots() + String.join("-", hex(time), stream, hex(number)) + "/";
  }

  static String part(String snapshot, int number) {
    return snapshot + hex(number);
  }

  String restores() {
    return cluster + "/restores/";
  }

  String restore(long number) {
    return restores() + hex(number);
  }

  String reports() {
    return cluster + "/loaded/";
  }

  String report(String node) {
    return reports() + hex(node);
  }

  String remarks() {
    return cluster + "/remarks/";
  }

  String remarks(String node) {
    return remarks() + hex(node);
  }

  static String hex(String node) {
    return HexFormat.of().formatHex(node.getBytes(StandardCharsets.UTF_8));
  }

  /** Sorts after every name that begins so. */
  static String afterAll(String beginning) {
    return beginning + "~";
  }

  /** Up to and including the last slash. */
  static String folder(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }

  /** What follows the last slash, split at its hyphens. */
  static String[] fields(String name) {
    return name.substring(name.lastIndexOf('/') + 1).split("-", -1);
  }

  static String hex(long number) {
    return HexFormat.of().toHexDigits(number);
  }

  static long parse(String hex) {
    return HexFormat.fromHexDigitsToLong(hex);
  }
}
