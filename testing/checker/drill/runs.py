"""The timetables. A fault of an owner strikes every ledger in turn, or two at a time of five."""

from collections.abc import Callable

from audit.figures import COPYING, KEPT, STAFF_HELD

from .broadcasts import BROADCASTS
from .closes import CLOSES
from .regions import REGIONS
from .sick import ERRORS, SICK, fail_over, sicken
from .timetable import (
    ACCOUNTS,
    CLIENT,
    GATEWAYS,
    LOST_GATEWAY,
    NO_QUORUM,
    REGAIN_S,
    STRAY_S,
    Action,
    Aim,
    Names,
    Timetable,
    without_lease,
)

NO_ERRORS = Aim()
UNDISTURBED = Aim(no_election=True)
TAKEOVER = Aim(gap_ms=2000, errors=NO_QUORUM)
HEALED = Aim(gap_ms=2000, no_election=True)
OUTAGE = Aim(gap_ms=None, errors=NO_QUORUM, resumes=False)
RECOVERY = Aim(gap_ms=None, errors=NO_QUORUM)
ALL_DOWN = Aim(gap_ms=None, errors=NO_QUORUM + LOST_GATEWAY, resumes=False)
ALL_BACK = ALL_DOWN._replace(resumes=True)
CLOSES_ON_TIME = Aim(close_late_ms=2000)


def _named(nodes: Names, what: str) -> str:
    return f"{'+'.join(nodes)} {what}"


def _kill(t: Timetable, nodes: Names, context: str = "", aim: Aim = NO_ERRORS) -> None:
    t.do(nodes, "kill")
    t.do(nodes, "start", after=3)
    t.hold(8, _named(nodes, f"killed{context}"), aim)


def _pause(t: Timetable, nodes: Names, seconds: float, context: str = "") -> None:
    t.do(nodes, "pause")
    t.hold(seconds, _named(nodes, f"paused{context}"), NO_ERRORS)
    t.do(nodes, "wake")
    t.hold(4, "woken", UNDISTURBED)


def _outage(t: Timetable, seconds: float, name: str) -> None:
    t.hold(STRAY_S, "quorum going", OUTAGE)
    t.hold(seconds - 2 * STRAY_S, f"!{name}", OUTAGE._replace(stale=seconds >= 8))
    t.hold(STRAY_S, "quorum returning", OUTAGE)


def kills_and_pauses(t: Timetable) -> None:
    for nodes in t.minorities:
        _kill(t, nodes)
    for nodes in t.minorities:
        _pause(t, nodes, 8)


def frozen_disks(t: Timetable) -> None:
    for nodes in t.minorities:
        t.do(nodes, "freeze_disk")
        t.hold(4, _named(nodes, "disk frozen"), TAKEOVER._replace(replaced=nodes))
        t.do(nodes, "thaw_disk")
        t.hold(4, "thawed", HEALED)


def receiver_faults(t: Timetable) -> None:
    first, second, third = t.minorities
    t.do((ACCOUNTS,), "kill")
    t.hold(3, "receiver off", UNDISTURBED)
    _kill(t, first, ", receiver off")
    t.do((ACCOUNTS,), "start")
    t.hold(4, "receiver back", UNDISTURBED)
    t.do((ACCOUNTS,), "crawl", 11)
    t.hold(3, "receiver slow", UNDISTURBED)
    _kill(t, second, ", receiver slow")
    t.do((ACCOUNTS,), "lose_replies")
    t.hold(3, "replies lost", UNDISTURBED)
    _kill(t, third, ", replies lost")
    _pause(t, first, 4, ", replies lost")
    t.do((ACCOUNTS,), "pass_replies")


def full_disks(t: Timetable) -> None:
    for nodes in t.minorities:
        t.do(nodes, "fill_disk")
        # A node may need no new space in that time. Its shards must still move, or it could end
        # up owning them all, and the cuts that follow would strike only followers.
        t.do(nodes, "kill_survivor", after=7.5)
        t.do(nodes, "free_disk", after=8)
        t.do(nodes, "start", after=8)
        t.do(nodes, "start", after=10)
        t.hold(14, _named(nodes, "disk full"), TAKEOVER)


def cuts(t: Timetable, start: int = 0) -> None:
    for way in ("cut off", "cannot send", "cannot hear"):
        for nodes in t.minorities[start:] + t.minorities[:start]:
            sides = (t.others(nodes), nodes) if way == "cannot hear" else (nodes, t.others(nodes))
            t.inflict("partition" if way == "cut off" else "one_way_partition", *sides)
            t.hold(4, _named(nodes, way), TAKEOVER._replace(replaced=nodes))
            t.inflict("heal")
            t.hold(4, "healed", HEALED)


def slow_disks(t: Timetable) -> None:
    for nodes in t.minorities:
        t.inflict("cap_disk", nodes)
        t.hold(6, _named(nodes, "disk at 10 IOPS"), TAKEOVER._replace(replaced=nodes))
        t.inflict("lift_conditions", nodes)
        t.hold(4, "disk cap lifted", HEALED)


def lossy_network(t: Timetable) -> None:
    """A bid may be lost on its way to a gateway, so the time of writing proves nothing."""
    lossy = Aim(gap_ms=2000, none_shut_out=False)
    t.inflict("lossy_network", t.nodes)
    t.hold(8, "loss, duplicates and reordering", lossy)
    t.do(GATEWAYS[:1], "kill")
    t.do(GATEWAYS[:1], "start", after=5)
    killed = lossy._replace(errors=LOST_GATEWAY + without_lease(GATEWAYS[:1]))
    t.hold(5 + REGAIN_S, "the same, and gateway-1 killed", killed)
    back = lossy._replace(errors=LOST_GATEWAY)
    t.hold(7 - REGAIN_S, "the same, and gateway-1 has its leases", back)
    t.inflict("lift_conditions", t.nodes)
    t.hold(4, "network mended", back)


def no_quorum(t: Timetable) -> None:
    first, second, third = t.minorities
    t.inflict("partition", first, second, third[:1])
    _outage(t, 10, "ledgers cut from each other")
    t.inflict("heal")
    t.hold(8, "healed", RECOVERY)


def power_cuts(t: Timetable) -> None:
    for witnesses in ("kept", "lost"):
        t.inflict("power_off", t.ledgers)
        t.inflict("power_on", t.ledgers, after=2)
        if witnesses == "lost":
            t.do(t.ledgers, "lose_witness", after=2)
        t.do(t.ledgers, "start", after=2)
        _outage(t, 3, f"power off, witnesses {witnesses}")
        t.hold(15, "power on", RECOVERY)


def crashes(t: Timetable) -> None:
    """The ledgers that stay down longer take the copies for `disk_outages`."""
    first, second, _ = t.minorities
    t.do(first + second, "kill")
    t.do(second, "copy_disk", after=1)
    _outage(t, 7, _named(first + second, "crashed"))
    t.do(first, "start")
    t.hold(8, _named(first, "restarted"), RECOVERY)
    t.do(second, "start")
    t.hold(10, _named(second, "restarted"), NO_ERRORS)


def disk_outages(t: Timetable) -> None:
    """The same ledgers lose their disks each time, so no more than a minority ever have."""
    lagging, spoilt, third = t.minorities
    holder = third[:1]
    kinds: dict[str, Action] = {
        "old": "restore_old_disk",
        "damaged": "damage_disk",
        "empty": "empty_disk",
    }
    for kind, action in kinds.items():
        for witness in ("kept", "lost"):
            t.inflict("partition", lagging, t.others(lagging))
            t.hold(3, _named(lagging, "left behind"), TAKEOVER)
            t.do(spoilt, "kill")
            t.do(spoilt, action)
            if witness == "lost":
                t.do(spoilt, "lose_witness")
            t.do(spoilt, "start", after=1)
            t.inflict("partition", holder, t.others(holder), after=STRAY_S)
            _outage(t, 13, f"{kind} disk, witness {witness}")
            t.inflict("heal")
            t.hold(8, "healed", RECOVERY)


def clock_jumps(t: Timetable) -> None:
    """During the jumps of an hour others are killed, so that a wrong clock takes shards over."""
    first, second, third = t.minorities
    jumps = [(first, 5, None), (second, -5, None), (third, 3600, second), (second, -3600, first)]
    for nodes, seconds, killed in jumps + [(GATEWAYS[:1], s, None) for s in (3600, -3600)]:
        t.do(nodes, "shift_clock", seconds)
        t.hold(3 if killed else 7, _named(nodes, f"clock {seconds:+} s"), CLOSES_ON_TIME)
        if killed:
            _kill(t, killed, ", a clock wrong", CLOSES_ON_TIME)
        t.do(nodes, "shift_clock", -seconds)
        t.hold(3, "clock put right", CLOSES_ON_TIME)


def faults(replicas: int) -> Timetable:
    t = Timetable(replicas, rate=1500)
    with t.storm():
        kills_and_pauses(t)
    with t.storm():
        frozen_disks(t)
        receiver_faults(t)
        full_disks(t)
    with t.storm():
        cuts(t)
        slow_disks(t)
    with t.storm():
        lossy_network(t)
        no_quorum(t)
    with t.storm():
        power_cuts(t)
        crashes(t)
        disk_outages(t)
    t.do((CLIENT,), "status", after=4)
    t.hold(20, "no fault", NO_ERRORS)
    with t.storm():
        clock_jumps(t)
    return t


def process_faults(replicas: int) -> Timetable:
    """The part of `faults` that needs no machines of its own."""
    t = Timetable(replicas, rate=1500, corrections=True)
    with t.storm():
        kills_and_pauses(t)
        receiver_faults(t)
    with t.storm():
        cuts(t, start=1)  # The first ledgers have just been paused, and own no shard yet.
        no_quorum(t)
    with t.storm():
        crashes(t)
        disk_outages(t)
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
    _outage(t, 22, f"power off, and {_named(lost, 'never back')}")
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
    t.hold(130, _named(destroyed, "destroyed and replaced"), NO_ERRORS)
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
        t.hold(7.3, _named(nodes, "fails"), troubled)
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
    **REGIONS,
}
