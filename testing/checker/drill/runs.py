"""The timetables, by name."""

from collections.abc import Callable

from audit.figures import COPYING, KEPT, STAFF_HELD

from . import parts
from .broadcasts import BROADCASTS
from .closes import CLOSES
from .parts import NO_ERRORS, RECOVERY, named, outage
from .regions import REGIONS
from .sick import ERRORS, SICK, fail_over, sicken
from .suite import SUITE
from .timetable import (
    ACCOUNTS,
    CLIENT,
    GATEWAYS,
    LOST_GATEWAY,
    NO_QUORUM,
    Aim,
    Timetable,
    without_lease,
)

ALL_DOWN = Aim(gap_ms=None, errors=NO_QUORUM + LOST_GATEWAY, resumes=False)
ALL_BACK = ALL_DOWN._replace(resumes=True)


def faults(replicas: int) -> Timetable:
    t = Timetable(replicas, rate=1500)
    with t.storm():
        parts.kills_and_pauses(t)
    with t.storm():
        parts.frozen_disks(t)
        parts.receiver_faults(t)
        parts.full_disks(t)
    with t.storm():
        parts.cuts(t)
        parts.slow_disks(t)
    with t.storm():
        parts.lossy_network(t)
        parts.no_quorum(t)
    with t.storm():
        parts.power_cuts(t)
        parts.crashes(t)
        parts.disk_outages(t)
    t.do((CLIENT,), "status", after=4)
    t.hold(20, "no fault", NO_ERRORS)
    with t.storm():
        parts.clock_jumps(t)
    return t


def process_faults(replicas: int) -> Timetable:
    """The part of `faults` that needs no machines of its own."""
    t = Timetable(replicas, rate=1500, corrections=True)
    with t.storm():
        parts.kills_and_pauses(t)
        parts.receiver_faults(t)
    with t.storm():
        parts.cuts(t, start=1)  # The first ledgers have just been paused, and own no shard yet.
        parts.no_quorum(t)
    with t.storm():
        parts.crashes(t)
        parts.disk_outages(t)
    return t


def restore(replicas: int) -> Timetable:
    """The receiver's books must be on ledger-1's machine."""
    t = Timetable(replicas, rate=600, sales=5)
    first, rest = t.ledgers[:1], t.ledgers[1:]
    t.hold(20, "no fault", NO_ERRORS)
    t.do(first, "back_up")
    t.do(t.ledgers + GATEWAYS, "kill", after=18)
    t.do(t.ledgers, "empty_disk", after=18)
    t.do(t.ledgers, "lose_witness", after=18)
    t.hold(20, "~backup, then every disk lost", ALL_DOWN)
    t.do(first, "restore")
    t.do(first, "start")
    t.do((CLIENT,), "renew_token", after=8)
    t.do(rest + GATEWAYS, "start", after=10)
    t.do((CLIENT,), "resume_sales", after=15)
    t.hold(40, "restored", ALL_BACK._replace(errors=(*ALL_BACK.errors, COPYING)))
    return t


def _never_back(t: Timetable) -> None:
    """Every ledger has just stopped. A majority return without their witnesses, and are vouched for."""
    majority = t.replicas // 2 + 1
    left, lost = t.ledgers[:majority], t.ledgers[majority:]
    t.do(t.ledgers, "lose_witness", after=2)
    t.do((*left, ACCOUNTS), "start", after=2)
    t.do(left[:1], "vouch", left[1], "refused", after=10)
    outage(t, 22, f"power off, and {named(lost, 'never back')}")
    t.do(left[:1], "vouch", ",".join(lost), "accepted")
    t.do((CLIENT,), "resume_at_once", after=8)
    t.do(lost, "empty_disk", after=10)
    t.do(lost, "start", after=10)
    t.hold(38, "+vouched", RECOVERY._replace(errors=(*NO_QUORUM, STAFF_HELD)))


def vouch() -> Timetable:
    """The receiver must be on ledger-1's machine, and loses power with it."""
    t = Timetable(3, rate=600)
    destroyed = t.ledgers[1:2]
    t.hold(20, "no fault", NO_ERRORS)
    t.inflict("power_off", t.ledgers)
    t.inflict("power_on", t.ledgers, after=2)
    _never_back(t)
    t.inflict("destroy", destroyed)
    t.inflict("replace", destroyed, after=4)
    t.inflict("power_on", destroyed, after=60)
    t.do(destroyed, "start", after=60)
    t.hold(130, named(destroyed, "destroyed and replaced"), NO_ERRORS)
    return t


def vouch_after_kills(replicas: int) -> Timetable:
    """As `vouch` begins, but with processes killed in place of the power cut."""
    t = Timetable(replicas, rate=600)
    t.hold(20, "no fault", NO_ERRORS)
    t.do(t.ledgers, "kill")
    _never_back(t)
    return t


def saturation() -> Timetable:
    t = Timetable(3, rate=1000, busy_loops=4)
    t.hold(600, "busy loops on every ledger", Aim(gap_ms=None, no_election=True))
    return t


def restarts() -> Timetable:
    t = Timetable(3, rate=600)
    everything = (*t.ledgers, *GATEWAYS, ACCOUNTS)
    for count, added, seconds, backlog in (
        (2000, 2000, 20, 0),
        (2_000_000, 1_998_000, 400, 10_000),
    ):
        crash = t.now + seconds
        if backlog:
            t.do((CLIENT,), "add_timers", backlog, crash - 0.05)
            t.do((CLIENT,), "add_timers", backlog, crash + 2)
        t.do((CLIENT,), "add_timers", added, 86_400)
        t.hold(seconds, f"adding {added:,} timers", NO_ERRORS)
        t.do(everything, "kill")
        t.hold(3, "every node killed", ALL_DOWN)
        t.do(everything, "start")
        t.hold(8, f"restart with {count:,} timers", ALL_BACK._replace(first_answer_ms=5000))
        t.hold(30, "after the restart", NO_ERRORS)
    return t


def sideline(name: str) -> Timetable:
    """Owners fall every few seconds, so that some fall in the midst of a file or a flood."""
    t = Timetable(3, rate=300, sales=8, corrections=True, for_sickness=True)
    troubled = Aim(gap_ms=None, errors=(KEPT, *ERRORS, *without_lease(GATEWAYS)))
    t.hold(30, "no fault", Aim())
    for turn, nodes in enumerate(t.minorities * 3):
        fail_over(t, nodes, killed=turn % 2 == 0)
        t.hold(7.3, named(nodes, "fails"), troubled)
    for gateway, sickness in zip(GATEWAYS, ("crashing", "flapping")):
        sicken(t, gateway, sickness, 6)
        t.hold(12, f"{gateway} is {sickness}", troubled)
    fail_over(t, t.ledgers[:2], killed=False)
    t.hold(20, "most ledgers frozen", troubled)
    return t.beside(name)


RUNS: dict[str, Callable[[], Timetable]] = {
    "faults-3": lambda: faults(3),
    "faults-5": lambda: faults(5),
    "process-faults-3": lambda: process_faults(3),
    "process-faults-5": lambda: process_faults(5),
    "restore": lambda: restore(3),
    "restore-5": lambda: restore(5),
    "vouch": vouch,
    "vouch-after-kills": lambda: vouch_after_kills(3),
    "vouch-after-kills-5": lambda: vouch_after_kills(5),
    "saturation": saturation,
    "restarts": restarts,
    "bid-files": lambda: sideline("bid_files"),
    "errands": lambda: sideline("errands"),
    **CLOSES,
    **SICK,
    **BROADCASTS,
    **SUITE,
    **REGIONS,
}
