"""What can be wrong with a machine's node for the length of a storm."""

import signal
import time
from threading import Event
from typing import Callable

from machine import Machine


def freezing(frozen: float, awake: float) -> Callable[[Machine, Event], None]:
    def suffer(machine: Machine, cured: Event) -> None:
        while not cured.wait(awake):
            machine.signal(signal.SIGSTOP)
            time.sleep(frozen)
            machine.signal(signal.SIGCONT)

    return suffer


def crashing(machine: Machine, cured: Event) -> None:
    while not cured.wait(1):
        machine.kill()
        machine.start()
        # On probation it may not be ready for minutes.
        machine.await_ready("/healthz")


SICKNESSES = {"flaps": freezing(2, 1), "stutters": freezing(0.3, 0.7), "crashes": crashing}
