"""Keeps a machine's timetable behind the client's, whose phases say what is allowed."""

from collections import deque

from audit.record import Clock

READINGS = 40


class Pace:
    """The client's probes say how far its run has got, and can only arrive late.

    So the start that they imply is never early, whatever the two clocks say, and the earliest of
    the last few is late by one trip. Until one is heard, the given start stands.
    """

    def __init__(self, clock: Clock, start: float) -> None:
        self._clock = clock
        self._start = start
        self._implied: deque[float] = deque(maxlen=READINGS)

    def elapsed(self) -> float:
        return self._clock.now() - self._start

    def heard(self, elapsed_at_the_client: float) -> None:
        self._implied.append(self._clock.now() - elapsed_at_the_client)
        self._start = min(self._implied)
