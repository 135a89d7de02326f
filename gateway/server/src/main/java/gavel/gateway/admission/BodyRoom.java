package gavel.gateway.admission;

import java.util.concurrent.Semaphore;

/**
 * A permit for each byte of the large HTTP bodies that a whole gateway may hold at once. Anyone can
 * stall a request or an answer, so what the public holds is counted apart from what staff need.
 */
public record BodyRoom(Semaphore staff, Semaphore publicRequests, Semaphore publicAnswers) {
  public BodyRoom(int staffBytes) {
    this(new Semaphore(staffBytes), new Semaphore(staffBytes / 16), new Semaphore(staffBytes / 2));
  }

  public Semaphore of(boolean isStaff, boolean isAnswer) {
    return isStaff ? staff : isAnswer ? publicAnswers : publicRequests;
  }
}
