package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.ports.Deadlines;

/**
 * One lane's symptoms, as a leaky bucket of the time for which it has been sick. It decides only
 * who is waited for. No end becomes final by it.
 */
final class Health {
  /** How long each lasts, and how fast the bucket fills meanwhile and drains afterwards. */
  enum Symptom {
    SILENT(Deadlines.SYMPTOM, 1, 0.2),
    LAGGING(Deadlines.SYMPTOM, 1, 0.2),
    /**
     * A burst is borne for longer, as a storm passes. But each moves ends, so even rare ones add
     * up.
     */
    REFUSING(Deadlines.SICKNESS, 0.5, 0.05);

    private final long millis;
    private final double fill;
    private final double drain;

    Symptom(long millis, double fill, double drain) {
      this.millis = millis;
      this.fill = fill;
      this.drain = drain;
    }
  }

  private Symptom symptom = Symptom.SILENT;
  private long sickAt = NEVER;
  private double sickMillis;
  private boolean convalescent;

  /** The last symptom that was more than one hiccup, which the owner may have caused itself. */
  private long illAt;

  Health(long illAt) {
    this.illAt = illAt;
  }

  void saw(Symptom seen, long at) {
    if (at > sickAt) {
      symptom = seen;
      sickAt = at;
    }
  }

  /** For a lane whose past only an earlier owner saw. Its health since it last lagged counts. */
  void presumeChronicUntil(long laggedAt, long now) {
    presumeChronic();
    sickMillis -= Math.max(0, now - laggedAt - Deadlines.SYMPTOM) * Symptom.LAGGING.drain;
  }

  /** How long the bucket would take to empty, if refusals filled it last. Else 0. */
  long refusalsCountFor() {
    return symptom == Symptom.REFUSING ? (long) (sickMillis / symptom.drain) : 0;
  }

  /** Carries on from an earlier owner's {@link #refusalsCountFor}. */
  void presumeRefusalsCountFor(long millis) {
    if (millis > 0) {
      symptom = Symptom.REFUSING;
      sickMillis = Math.min(millis * symptom.drain, Deadlines.SICKNESS);
    }
  }

  /** For a lane that has had too many {@link Bouts}. */
  void presumeChronic() {
    sickMillis = Deadlines.SICKNESS;
    convalescent = true;
  }

  /** Counts the time that has just passed. With no lease, every sickness passes as fast as lag. */
  void pass(long millis, long now, boolean isLeased) {
    double drain = (isLeased ? symptom : Symptom.LAGGING).drain;
    double more = millis * (isSick(now) ? symptom.fill : -drain);
    sickMillis = Math.clamp(sickMillis + more, 0, Deadlines.SICKNESS);
    convalescent = sickMillis >= Deadlines.SICKNESS || (convalescent && sickMillis > 0);
    illAt = sickMillis > Deadlines.SILENCE ? sickAt : illAt;
  }

  Symptom symptom() {
    return symptom;
  }

  long healthyFor(long now) {
    return isSick(now) ? 0 : now - illAt;
  }

  boolean isSick(long now) {
    return now - sickAt < symptom.millis;
  }

  boolean isChronic(long now) {
    return sickMillis >= Deadlines.SICKNESS && now - sickAt < Deadlines.SYMPTOM;
  }

  boolean isHalfChronic(long now) {
    return 2 * sickMillis >= Deadlines.SICKNESS && now - sickAt < Deadlines.SYMPTOM;
  }

  /** A bucket that has been full must empty, since a lossy link has good spells by chance. */
  boolean isCured(long now) {
    return isSound(now) && !convalescent;
  }

  /** Whether it is clearly better off than a lane whose sickness is chronic. */
  boolean isSound(long now) {
    return !isSick(now) && 2 * sickMillis < Deadlines.SICKNESS;
  }
}
