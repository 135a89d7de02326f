"""Parts of timetables. A fault of an owner strikes every ledger in turn, or two at a time of five."""

from .timetable import (
    ACCOUNTS,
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
CLOSES_ON_TIME = Aim(close_late_ms=2000)


def named(nodes: Names, what: str) -> str:
    return f"{'+'.join(nodes)} {what}"


def _kill(t: Timetable, nodes: Names, context: str = "", aim: Aim = NO_ERRORS) -> None:
    t.do(nodes, "kill")
    t.do(nodes, "start", after=3)
    # Ledgers that share their cores must be back before the next minority is struck.
    t.hold(8 + 3 * len(nodes) * t.on_one_machine, named(nodes, f"killed{context}"), aim)


def _pause(t: Timetable, nodes: Names, seconds: float, context: str = "") -> None:
    t.do(nodes, "pause")
    t.hold(seconds, named(nodes, f"paused{context}"), NO_ERRORS)
    t.do(nodes, "wake")
    t.hold(4, "woken", UNDISTURBED)


def outage(t: Timetable, seconds: float, name: str) -> None:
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
        t.hold(4, named(nodes, "disk frozen"), TAKEOVER._replace(replaced=nodes))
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
        t.hold(14, named(nodes, "disk full"), TAKEOVER)


def cuts(t: Timetable, start: int = 0) -> None:
    for way in ("cut off", "cannot send", "cannot hear"):
        for nodes in t.minorities[start:] + t.minorities[:start]:
            sides = (t.others(nodes), nodes) if way == "cannot hear" else (nodes, t.others(nodes))
            t.inflict("partition" if way == "cut off" else "one_way_partition", *sides)
            t.hold(4, named(nodes, way), TAKEOVER._replace(replaced=nodes))
            t.inflict("heal")
            t.hold(4, "healed", HEALED)


def slow_disks(t: Timetable) -> None:
    for nodes in t.minorities:
        t.inflict("cap_disk", nodes)
        t.hold(6, named(nodes, "disk at 10 IOPS"), TAKEOVER._replace(replaced=nodes))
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
    outage(t, 10, "ledgers cut from each other")
    t.inflict("heal")
    t.hold(8, "healed", RECOVERY)


def power_cuts(t: Timetable) -> None:
    for witnesses in ("kept", "lost"):
        t.inflict("power_off", t.ledgers)
        t.inflict("power_on", t.ledgers, after=2)
        if witnesses == "lost":
            t.do(t.ledgers, "lose_witness", after=2)
        t.do(t.ledgers, "start", after=2)
        outage(t, 3, f"power off, witnesses {witnesses}")
        t.hold(15, "power on", RECOVERY)


def crashes(t: Timetable) -> None:
    """The ledgers that stay down longer take the copies for `disk_outages`."""
    first, second, _ = t.minorities
    t.do(first + second, "kill")
    t.do(second, "copy_disk", after=1)
    outage(t, 7, named(first + second, "crashed"))
    t.do(first, "start")
    t.hold(8, named(first, "restarted"), RECOVERY)
    t.do(second, "start")
    t.hold(10, named(second, "restarted"), NO_ERRORS)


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
            t.hold(3, named(lagging, "left behind"), TAKEOVER)
            t.do(spoilt, "kill")
            t.do(spoilt, action)
            if witness == "lost":
                t.do(spoilt, "lose_witness")
            t.do(spoilt, "start", after=1)
            t.inflict("partition", holder, t.others(holder), after=STRAY_S)
            outage(t, 13, f"{kind} disk, witness {witness}")
            t.inflict("heal")
            t.hold(8, "healed", RECOVERY)


def clock_jumps(t: Timetable) -> None:
    """During the jumps of an hour others are killed, so that a wrong clock takes shards over."""
    first, second, third = t.minorities
    jumps = [(first, 5, None), (second, -5, None), (third, 3600, second), (second, -3600, first)]
    for nodes, seconds, killed in jumps + [(GATEWAYS[:1], s, None) for s in (3600, -3600)]:
        t.do(nodes, "shift_clock", seconds)
        t.hold(3 if killed else 7, named(nodes, f"clock {seconds:+} s"), CLOSES_ON_TIME)
        if killed:
            _kill(t, killed, ", a clock wrong", CLOSES_ON_TIME)
        t.do(nodes, "shift_clock", -seconds)
        t.hold(3, "clock put right", CLOSES_ON_TIME)
