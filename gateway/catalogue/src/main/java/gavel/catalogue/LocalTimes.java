package gavel.catalogue;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Places a wall-clock time in a zone, without guessing on the two nights when the clocks change.
 */
public final class LocalTimes {
  private LocalTimes() {}

  /**
   * The one instant at which the zone's clocks show this time.
   *
   * @throws DateTimeException whose message, put after the time, says why there is no such instant
   */
  public static Instant resolve(LocalDateTime local, ZoneId zone) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.isEmpty()) {
      throw new DateTimeException("is a time that the clocks skip in " + zone);
    }
    if (offsets.size() > 1) {
      throw new DateTimeException(
          "happens twice in %s; add the offset %s or %s"
              .formatted(zone, offsets.get(0), offsets.get(1)));
    }
    return local.toInstant(offsets.getFirst());
  }
}
