package gavel.consensus;

import gavel.protocol.raft.Absence;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The releases in an archive. Each call does its work at once, and returns the reply's delivery.
 */
final class Store {
  private final Map<Long, Map<String, Integer>> releases = new HashMap<>();

  /** How many surveys have gone on to adopt a log without the absent. */
  int excused;

  static Absence absenceOf(Collection<String> absent) {
    return absent.isEmpty()
        ? Absence.getDefaultInstance()
        : Absence.newBuilder().addAllAbsent(absent).setStore("store").build();
  }

  Runnable release(Machine machine) {
    Raft raft = machine.raft();
    var absence = raft.releasable();
    absence.ifPresent(it -> releasesOf(it).merge(machine.name, it.getRenewals(), Math::max));
    return () -> absence.ifPresent(it -> raft.release(it));
  }

  Runnable list(Machine machine) {
    Raft raft = machine.raft();
    var query = raft.releaseQuery();
    Set<String> released = query.map(it -> released(it.absence())).orElse(Set.of());
    return () ->
        query.ifPresent(
            it -> {
              boolean wasSurveying = raft.isSurveying();
              raft.answer(it, released);
              excused += wasSurveying && !raft.isSurveying() ? 1 : 0;
            });
  }

  private Set<String> released(Absence absence) {
    Map<String, Integer> counting = new TreeMap<>(releasesOf(absence));
    counting.values().removeIf(renewal -> renewal < absence.getRenewalsConfirmed());
    return counting.keySet();
  }

  /** By member, the last renewal after which it was released. */
  private Map<String, Integer> releasesOf(Absence absence) {
    return releases.computeIfAbsent(absence.getId(), _ -> new TreeMap<>());
  }
}
