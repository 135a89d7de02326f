package gavel.gateway.admission;

import gavel.ports.SharedBytes;

/**
 * The large HTTP bodies that a whole gateway may have on their way in or out. Anyone can stall a
 * request or an answer, so what the public holds is counted apart from what staff need. Staff's is
 * shared by house, and the public's by sender.
 */
public record BodyRoom(SharedBytes staff, SharedBytes publicRequests, SharedBytes publicAnswers) {
  public BodyRoom(int staffBytes) {
    this(
        new SharedBytes(staffBytes),
        new SharedBytes(staffBytes / 16),
        new SharedBytes(staffBytes / 2));
  }

  public SharedBytes of(boolean isStaff, boolean isAnswer) {
    return isStaff ? staff : isAnswer ? publicAnswers : publicRequests;
  }
}
