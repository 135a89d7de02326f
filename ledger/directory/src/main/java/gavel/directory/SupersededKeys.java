package gavel.directory;

import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.Revocation.Superseded;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a revocation of everyone keeps of those that it deletes, so that a late retry of one ends no
 * token that was issued since.
 */
final class SupersededKeys {
  /** They take about 20 bytes each, and reach every gateway. */
  static final int MOST = 1_000;

  private SupersededKeys() {}

  static Revocation addTo(Revocation everyone, List<Revocation> deleted) {
    List<Superseded> all = new ArrayList<>(everyone.getSupersededList());
    for (Revocation each : deleted) {
      all.addAll(each.getSupersededList());
      // A gateway's own record has no author, and a date that makes its repeat harmless.
      if (!each.getBy().isEmpty()) {
        all.add(Superseded.newBuilder().setRequest(digest(each)).setAt(each.getAt()).build());
      }
    }
    all.sort(Comparator.comparingLong(Superseded::getAt));
    return everyone.toBuilder()
        .clearSuperseded()
        .addAllSuperseded(all.subList(Math.max(0, all.size() - MOST), all.size()))
        .build();
  }

  /** That fact, with the request's first answer in the place of its own revocation. */
  static @Nullable Fact find(Fact everyone, Revocation asked) {
    long request = digest(asked);
    return everyone.getRevocation().getSupersededList().stream()
        .filter(it -> it.getRequest() == request)
        .findFirst()
        .map(it -> everyone.toBuilder().setRevocation(asked.toBuilder().setAt(it.getAt())).build())
        .orElse(null);
  }

  private static long digest(Revocation of) {
    String kind = of.getEveryone() ? "everyone" : of.getStaff() ? "staff" : "bidder";
    List<String> words = List.of(of.getBy(), of.getKey(), kind, of.getName());
    byte[] request = DirectoryRecords.key((byte) 0, words, of.hasKeepsBiddersAfter() ? 1 : 0);
    return UUID.nameUUIDFromBytes(request).getMostSignificantBits();
  }
}
