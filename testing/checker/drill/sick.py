"""Runs in which gateways are sick, while their bidders bid near ends, hammers and pauses."""

import random
from collections.abc import Callable
from functools import partial

from audit.figures import KEPT
from audit.staff import STYLES

from .links import Conditions
from .timetable import (
    ACCOUNTS,
    CLIENT,
    LOST_GATEWAY,
    NO_QUORUM,
    Aim,
    Names,
    Timetable,
    without_lease,
)

# Strikes one gateway, from now, for so many seconds.
Sickness = Callable[[Timetable, str, float], None]

CALM_S, ONSET_S, SETTLED_S, STATUS_S = 10, 15, 15, 6
RETURN_S = 5  # After a sickness, for a gateway to start or to dial again.
CUT = Conditions(loss=1)
ERRORS = (*NO_QUORUM, *LOST_GATEWAY, "silence", "overloaded")


def _turns(seconds: float, period: float) -> list[float]:
    return [turn * period for turn in range(max(1, round(seconds / period)))]


def _frozen(length: float, period: float, t: Timetable, gateway: str, seconds: float) -> None:
    for at in _turns(seconds, period):
        t.do((gateway,), "pause", after=at)
        t.do((gateway,), "wake", after=at + length)


def _crashing(period: float, t: Timetable, gateway: str, seconds: float) -> None:
    for at in _turns(seconds, period):
        t.do((gateway,), "kill", after=at)
        t.do((gateway,), "start", after=at)


def _impair(
    t: Timetable, sources: Names, targets: Names, how: Conditions, seconds: float, after: float = 0
) -> None:
    t.do(sources, "impair", ",".join(targets), *how, after=after)
    t.do(sources, "mend", ",".join(targets), after=after + seconds)


def _sending(how: Conditions, t: Timetable, gateway: str, seconds: float) -> None:
    _impair(t, (gateway,), t.ledgers, how, seconds)


def _hearing(how: Conditions, t: Timetable, gateway: str, seconds: float) -> None:
    _impair(t, t.ledgers, (gateway,), how, seconds)


def _cut(t: Timetable, one: Names, other: Names, seconds: float, after: float = 0) -> None:
    _impair(t, one, other, CUT, seconds, after)
    _impair(t, other, one, CUT, seconds, after)


def _link_flapping(t: Timetable, gateway: str, seconds: float) -> None:
    for at in _turns(seconds, 3):
        _cut(t, (gateway,), t.ledgers, 2, at)


def _partly_cut(ledgers: slice, t: Timetable, gateway: str, seconds: float) -> None:
    _cut(t, (gateway,), t.ledgers[ledgers], seconds)


SICKNESSES: dict[str, Sickness] = {
    "stuttering": partial(_frozen, 0.3, 1),
    "stalling": partial(_frozen, 1.2, 1.5),
    "barely-awake": partial(_frozen, 1.7, 1.9),
    "flapping": partial(_frozen, 2, 3),
    "link-flapping": _link_flapping,
    "crashing": partial(_crashing, 6),
    "never-starting": partial(_crashing, 1),
    "slow": partial(_sending, Conditions(0.5)),
    "slower": partial(_sending, Conditions(1.2)),
    "lagging": partial(_sending, Conditions(3)),
    "hearing-slowly": partial(_hearing, Conditions(0.5)),
    "hearing-slower": partial(_hearing, Conditions(1.2)),
    "hearing-late": partial(_hearing, Conditions(3)),
    "losing-5": partial(_sending, Conditions(loss=0.05)),
    "losing-20": partial(_sending, Conditions(loss=0.2)),
    "losing-40": partial(_sending, Conditions(loss=0.4)),
    "refusing": partial(_sending, Conditions(bytes_a_second=12_000)),
    "mute": partial(_sending, CUT),
    "deaf": partial(_hearing, CUT),
    "cut-from-one": partial(_partly_cut, slice(1)),
    "cut-from-most": partial(_partly_cut, slice(-1)),
}

ON_TIME_MS = 300

# A sale with bidders on the sick gateway must wait for its word, or it would lose their bids. This
# is how long the fault can hold that up, to at most 1.3 s. A bid on a slow link is held up twice.
WAIT_MS = {
    "stuttering": 300,
    "stalling": 1200,
    "slow": 1000,
    "hearing-slowly": 1000,
    **dict.fromkeys(("barely-awake", "flapping", "link-flapping", "refusing"), 1300),
    **dict.fromkeys(("slower", "lagging", "hearing-slower", "hearing-late"), 1300),
    **dict.fromkeys(("losing-5", "losing-20", "losing-40"), 1300),
}


def _begin(replicas: int, spared: int = 0) -> Timetable:
    sales = 8 + spared
    t = Timetable(
        replicas, 50 * sales, sales, gateway_count=4, for_sickness=True, spared_sales=spared
    )
    t.hold(CALM_S, "no fault", Aim())
    return t


def sicken(t: Timetable, gateway: str, sickness: str, seconds: float) -> None:
    SICKNESSES[sickness](t, gateway, seconds)
    t.sicknesses.append((t.entrances.index(gateway), t.now, t.now + seconds + RETURN_S))


def _troubled(gateways: Names) -> Aim:
    """Only these gateways may lose their leases. One may keep a bid until it learns of that."""
    return Aim(gap_ms=None, errors=(KEPT, *ERRORS, *without_lease(gateways)))


def fail_over(t: Timetable, nodes: Names, killed: bool, after: float = 0) -> None:
    t.do(nodes, "kill" if killed else "pause", after=after)
    t.do(nodes, "start" if killed else "wake", after=after + 3)


def one_sick(sickness: str) -> Timetable:
    t = _begin(3, spared=len(STYLES))
    aim = _troubled(t.gateways[-1:])
    sicken(t, t.gateways[-1], sickness, ONSET_S + SETTLED_S + STATUS_S)
    t.hold(ONSET_S, f"a gateway is {sickness}", aim)
    errors = ERRORS + without_lease(t.gateways[-1:])
    late_ms = ON_TIME_MS + WAIT_MS.get(sickness, 0)
    on_time = Aim(errors=errors, close_late_ms=late_ms, hammer_ms=late_ms, ends_stay=True)
    t.hold(SETTLED_S, "it still is", on_time._replace(spared_ms=ON_TIME_MS))
    t.do((CLIENT,), "sick_gateways")
    t.hold(STATUS_S, "the status is read", aim)
    t.hold(RETURN_S, "it is well", aim)
    return t


def with_failovers(sickness: str, replicas: int) -> Timetable:
    """The first owners fall before they can have given the gateway up."""
    t = _begin(replicas)
    sicken(t, t.gateways[-1], sickness, 30)
    for turn, nodes in enumerate(t.minorities):
        fail_over(t, nodes, killed=turn != 1, after=1)
        t.hold(10, f"a gateway is {sickness}, and owners fall", _troubled(t.gateways[-1:]))
    return t


def all_sick() -> Timetable:
    t = _begin(3)
    aim = _troubled(t.gateways)
    for sickness in ("slow", "flapping", "lagging", "crashing"):
        for gateway in t.gateways:
            sicken(t, gateway, sickness, 9)
            t.hold(0.7, f"{gateway} is {sickness}", aim._replace(resumes=False))
        t.hold(9 + RETURN_S, f"every gateway is {sickness}", aim._replace(resumes=False))
        t.hold(3, "all are well", aim)
    return t


def last_way_in() -> Timetable:
    """A gateway is on a long probation, and well again, when all the others die."""
    t = _begin(3)
    aim = _troubled(t.gateways)
    for _ in range(2):
        sicken(t, t.gateways[-1], "flapping", 3)
        t.hold(8, "a gateway freezes", aim)
    others = t.gateways[:-1]
    t.do(others, "kill")
    t.do(others, "start", after=10)
    t.sicknesses += [(place, t.now, t.now + 10 + RETURN_S) for place in range(len(others))]
    t.hold(5, "the others are killed", aim)
    t.hold(5, "it serves alone", Aim(errors=LOST_GATEWAY))
    t.hold(15, "the others start", aim)
    return t


def shard_outages(replicas: int) -> Timetable:
    """No gateway is sick, so none may lose a lease or send a bidder away."""
    t = _begin(replicas)
    down = Aim(gap_ms=None, errors=NO_QUORUM, resumes=False)
    first, second, _ = t.minorities

    def outage(seconds: float, name: str) -> None:
        t.hold(seconds, name, down)
        t.hold(10, "the quorum is back", down._replace(resumes=True))

    fail_over(t, t.ledgers, killed=False)
    outage(3, "every ledger frozen")
    fail_over(t, first + second, killed=False)
    outage(3, "most ledgers frozen")
    _cut(t, t.ledgers, t.gateways, 4)
    outage(4, "the ledgers cut from the gateways")
    _cut_power(t, t.ledgers)
    outage(6, "every ledger without power")
    return t


def cut_briefly(t: Timetable, nodes: Names) -> None:
    """So that a kill closes no connection."""
    _impair(t, nodes, tuple(node for node in t.others(nodes) if node != CLIENT), CUT, 3)


def _cut_power(t: Timetable, nodes: Names) -> None:
    """No witness is left, but unsynced writes survive."""
    cut_briefly(t, nodes)
    t.do(nodes, "kill")
    t.do(tuple(node for node in nodes if node in t.ledgers), "lose_witness")
    t.do(nodes, "start", after=3)


def power_cuts(replicas: int) -> Timetable:
    t = _begin(replicas)
    aim = _troubled(t.gateways)
    for gateway, sickness in zip(t.gateways[2:], ("lagging", "flapping")):
        sicken(t, gateway, sickness, 15)
        t.hold(1, f"{gateway} is {sickness}", aim)
        _cut_power(t, t.ledgers)
        t.hold(19, "and every ledger loses power", aim)
    _cut_power(t, t.ledgers + t.gateways)
    t.hold(25, "every ledger and gateway loses power", aim)
    return t


def mix(t: Timetable, chance: random.Random, gateways: Names, seconds: float) -> None:
    """Gives each gateway short sicknesses from now on, at its own times."""
    began = t.now
    for gateway in gateways:
        t.now = began + chance.uniform(0, 20)
        while t.now < began + seconds - RETURN_S:
            length = chance.uniform(2, 9)
            sicken(t, gateway, chance.choice(list(SICKNESSES)), length)
            t.now += length + RETURN_S + chance.uniform(1, 15)
    t.now = began


def mixed(seed: int) -> Timetable:
    chance = random.Random(seed)
    t = _begin(3 if seed % 2 else 5)
    mix(t, chance, t.gateways[1:], 60)
    for at in _turns(60, 12):
        nodes = chance.choice(t.minorities)
        fail_over(t, nodes, killed=chance.random() < 0.5, after=at + chance.uniform(0, 6))
    t.hold(65, "sicknesses and failovers", _troubled(t.gateways[1:]))
    return t


def upgrade(seed: int) -> Timetable:
    """In the manual's order. Each gateway's turn finds another sick, and an owner falling."""
    chance = random.Random(seed)
    t = _begin(3 if seed % 2 else 5)
    aim = _troubled(t.gateways)
    aim = aim._replace(errors=(*aim.errors, "bunched"))  # As the old rules have it.
    t.upgrades = True
    t.do((ACCOUNTS,), "upgrade")
    mix(t, chance, t.gateways[2:], 10 * (t.replicas - 1))
    for ledger in t.ledgers:
        t.do((ledger,), "upgrade")
        t.hold(10, f"{ledger} upgraded", aim)
    t.do((CLIENT,), "upgrade")
    for gateway, other in zip(t.gateways, t.gateways[2:] + t.gateways[:2]):
        t.do((gateway,), "upgrade")
        t.hold(chance.uniform(7, 12), f"{gateway} upgraded", aim)
        sicken(t, other, chance.choice(list(SICKNESSES)), 6)
        fail_over(t, chance.choice(t.minorities), killed=False, after=chance.uniform(0, 4))
        t.hold(8, f"{other} is sick, and owners fall", aim)
    t.hold(10, "the new rules begin", aim)
    t.do((CLIENT,), "require_upgraded")
    return t


SICK: dict[str, Callable[[], Timetable]] = {
    **{f"sick-{name}": partial(one_sick, name) for name in SICKNESSES},
    **{
        f"sick-{name}-failovers-{replicas}": partial(with_failovers, name, replicas)
        for name in SICKNESSES
        for replicas in (3, 5)
    },
    "sick-all": all_sick,
    "sick-last-way-in": last_way_in,
    **{f"sick-power-cuts-{replicas}": partial(power_cuts, replicas) for replicas in (3, 5)},
    **{f"shard-outages-{replicas}": partial(shard_outages, replicas) for replicas in (3, 5)},
    **{f"sick-mix-{seed}": partial(mixed, seed) for seed in range(1, 100)},
    **{f"upgrade-{seed}": partial(upgrade, seed) for seed in range(1, 100)},
}
