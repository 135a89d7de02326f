package gavel.directory;

import gavel.protocol.directory.HouseHome;
import java.util.List;
import java.util.Optional;

/** The keys under which a house's home was changed, so that a late retry undoes nothing. */
final class HomeKeys {
  private static final int MOST = 100;

  private HomeKeys() {}

  /** What the record has under the request's key. */
  static Optional<HouseHome.Keyed> first(HouseHome recorded, HouseHome asked) {
    return recorded.getKeyedList().stream()
        .filter(
            it ->
                asked.getKeyedList().stream()
                    .anyMatch(
                        own -> own.getBy().equals(it.getBy()) && own.getKey().equals(it.getKey())))
        .findFirst();
  }

  /** The record once the request has been granted. */
  static HouseHome after(HouseHome recorded, HouseHome asked) {
    List<HouseHome.Keyed> kept = recorded.getKeyedList();
    return asked.toBuilder()
        .clearKeyed()
        .addAllKeyed(
            kept.subList(Math.max(0, kept.size() + asked.getKeyedCount() - MOST), kept.size()))
        .addAllKeyed(asked.getKeyedList())
        .build();
  }
}
