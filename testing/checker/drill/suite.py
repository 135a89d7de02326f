"""Runs for one machine, with pages at two broadcasters and two gateways, beside a small storm."""

from collections.abc import Callable
from functools import partial

from audit.figures import KEPT, SENT_TO_GATEWAY

from . import parts
from .broadcasts import FIT_S
from .parts import NO_ERRORS, OUTAGE, RECOVERY, TAKEOVER
from .geography import Geography
from .sick import ERRORS, cut_briefly, sicken
from .timetable import ACCOUNTS, CLIENT, LOST_GATEWAY, Action, Aim, Names, Timetable, without_lease

ABSENT_S = 10
BACK = RECOVERY._replace(first_answer_ms=10_000)
PLANNED = Aim(no_election=True, ends_stay=True)
CROWD = 3000
Part = Callable[[Timetable], None]


def _of(
    ledgers: int, *steps: Part, archives: bool = True, replicas: int = 0, storm: int = 200
) -> Timetable:
    t = Timetable(ledgers, 200, sales=7, broadcaster_count=2, for_sickness=True)
    t.on_one_machine, t.archives, t.geography = True, archives, Geography(replicas=replicas)
    t.hold(FIT_S - 6, "no fault", NO_ERRORS)
    with t.storm(storm):
        for part in steps:
            part(t)
    # Some of the checker's bids go to a broadcaster uninvited.
    t.periods = [
        period._replace(aim=period.aim._replace(errors=(*period.aim.errors, SENT_TO_GATEWAY)))
        for period in t.periods
    ]
    return t


def _power_off(t: Timetable, nodes: Names) -> None:
    cut_briefly(t, nodes)
    t.do(nodes, "lose_power")


def _numbered(t: Timetable, entrances: Names) -> Names:
    return tuple(f"gateway-{t.entrances.index(node) + 1}" for node in entrances)


def _zones(t: Timetable) -> None:
    """A zone is a minority of the ledgers, a gateway and a broadcaster."""
    ways: list[tuple[Action, Action]] = [("pause", "wake"), ("kill", "start")]
    for place, (ledgers, (stop, go_on)) in enumerate(zip(t.minorities, ways)):
        entrances = (t.gateways[place], t.broadcasters[place])
        t.do(ledgers + entrances, stop)
        t.do(ledgers + entrances, go_on, after=6)
        t.sicknesses += [(t.entrances.index(node), t.now, t.now + 14) for node in entrances]
        errors = (KEPT, *ERRORS, *without_lease(_numbered(t, entrances)))
        t.hold(
            20,
            f"a zone is {'frozen' if stop == 'pause' else 'killed'}",
            Aim(gap_ms=2000, errors=errors),
        )


def _six_outages(t: Timetable) -> None:
    for turn in range(6):
        nodes = t.minorities[turn % 2] + t.minorities[2][:1]
        t.do(nodes, "pause")
        parts.outage(t, 3, "most ledgers frozen")
        t.do(nodes, "wake")
        t.hold(3, "woken", RECOVERY)
    t.hold(3, "no fault", RECOVERY)


def _slow_disks(t: Timetable) -> None:
    for nodes in t.minorities:
        t.do(nodes, "slow_disk", 1)
        t.hold(5, f"{nodes[0]} syncs slowly", TAKEOVER._replace(replaced=nodes))
        t.do(nodes, "slow_disk", -1)
        t.hold(4, "mended", parts.HEALED)


def _power_cuts(t: Timetable, count: int = 2) -> None:
    for _ in range(count):
        _power_off(t, t.ledgers)
        t.do(t.ledgers, "start", after=3)
        parts.outage(t, 3, "every ledger without power")
        t.hold(15, "power on", RECOVERY)


def _lying_disks(t: Timetable) -> None:
    """This breaks an assumption, so the run must fail. The receiver is spared the lost closes."""
    t.sales = 5  # A clerk would not come back to a lot whose close was lost.
    t.do((ACCOUNTS,), "kill")
    t.do((ACCOUNTS,), "start", after=5)
    t.do(t.ledgers, "ignore_syncs")
    t.hold(2, "syncs are ignored", NO_ERRORS)
    _power_cuts(t, 1)


def _beside_the_dead(t: Timetable) -> None:
    """A largest minority dies, one at a time. Without an archive only a shutdown is covered."""
    dead, (first, second) = t.ledgers[-(t.replicas // 2) :], t.ledgers[:2]
    t.do((second,), "kill")
    t.do((second,), "copy_disk")
    t.do((second,), "start")
    t.hold(10, f"{second} copied", NO_ERRORS)
    for node in dead:
        _power_off(t, (node,))
        t.hold(ABSENT_S, f"{node} is dead", NO_ERRORS)
    for node, is_old in (first, False), (second, True):
        if t.archives:
            _power_off(t, (node,))
        else:
            t.do((node,), "shut_down")
        if is_old:
            t.do((node,), "restore_old_disk")
        t.hold(5, f"{node} reboots", OUTAGE)
        t.do((node,), "start")
        t.hold(10, f"{node} starts on its {'old' if is_old else 'own'} disk", BACK)
        t.hold(5, "bids go on", NO_ERRORS)
    if t.archives:
        t.do(t.ledgers[: -len(dead)], "pause")
        parts.outage(t, 11, "all the others are frozen")
        t.do(t.ledgers[: -len(dead)], "wake")
        t.hold(10, "they wake", BACK)
    t.do(dead, "start")
    t.hold(12, "the dead return", NO_ERRORS)


def _roll(t: Timetable, what: str, reboots: bool) -> None:
    for node in t.ledgers:
        t.do((node,), "shut_down" if reboots else "stop")
        t.do((node,), "start")
        t.hold(18, f"{node} {what}", PLANNED)
        t.do((CLIENT,), "require_health", after=-4)
    t.do((ACCOUNTS,), "stop")
    t.do((ACCOUNTS,), "start")
    for nodes in zip(t.gateways, t.broadcasters):
        # The checker's own clients have no balancer, and do not leave when they are told to.
        errors = (*LOST_GATEWAY, *without_lease(_numbered(t, nodes)))
        t.do(nodes, "stop")
        t.do(nodes, "start")
        t.hold(28, f"{' and '.join(nodes)} {what}", PLANNED._replace(errors=errors))


def _upkeep(t: Timetable) -> None:
    t.do(t.entrances, "renew_certificate")
    t.do(t.entrances, "require_new_certificate", after=2)
    t.hold(4, "new public certificates", PLANNED)
    _roll(t, "rebooted", reboots=True)
    t.do((CLIENT,), "drain", t.ledgers[0])
    t.hold(18, f"{t.ledgers[0]} is drained", PLANNED)
    t.do(t.ledgers[:1], "shut_down")
    t.hold(6, "and shut down", PLANNED)


def _new_secret(t: Timetable) -> None:
    """Every node's own certificate comes from the cluster's secret."""
    for entry in ("old,new", "new,old", "new"):
        t.do((CLIENT,), "change_secret", entry, after=-0.5)
        _roll(t, f"restarted with the secrets {entry}", reboots=False)


def _crowd(t: Timetable) -> None:
    """No page is moved to a broadcaster that has a storm, so this run's is a trickle."""
    t.do((CLIENT,), "crowd", CROWD, t.now + 12, t.now + 19, t.now + 86)
    t.hold(26, "a crowd joins, and hears of pauses", PLANNED)
    for node in t.broadcasters:
        sicken(t, node, "stuttering", 25)
        errors = ("outcome_unknown", *without_lease(_numbered(t, (node,))))
        t.hold(31, f"{node} stutters, and moves its pages", Aim(no_election=True, errors=errors))
    t.hold(6, "the crowd hears of another pause", PLANNED)


SUITE: dict[str, Callable[[], Timetable]] = {
    **{
        f"suite-{name}-{ledgers}": partial(_of, ledgers, *steps)
        for ledgers in (3, 5)
        for name, steps in {
            "owners": (parts.kills_and_pauses, partial(parts.cuts, start=1), _zones),
            "outages": (parts.receiver_faults, parts.no_quorum, _six_outages, _power_cuts),
            "disks": (parts.crashes, parts.disk_outages),
            "hardware": (parts.frozen_disks, _slow_disks, parts.full_disks, parts.clock_jumps),
            "absence": (_beside_the_dead,),
        }.items()
    },
    **{f"suite-leave-{n}": partial(_of, n, _beside_the_dead, archives=False) for n in (3, 5)},
    **{f"suite-upkeep-{n}": partial(_of, n + 1, _upkeep, replicas=n) for n in (3, 5)},
    "suite-new-secret": partial(_of, 3, _new_secret),
    "suite-crowd": partial(_of, 3, _crowd, storm=10),
    "suite-lying-disks": partial(_of, 3, _lying_disks, archives=False),
}
