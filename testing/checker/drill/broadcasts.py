"""Runs in which most bids go through two broadcasters, while both roles and the ledgers fail."""

import random
from collections.abc import Callable
from functools import partial

from audit.figures import KEPT, SENT_TO_GATEWAY

from .sick import ERRORS, fail_over, mix, sicken
from .timetable import ACCOUNTS, CLIENT, Aim, Timetable, without_lease

FIT_S = 12  # A broadcaster that is well again has invited bids by then.
CALM = Aim(errors=(SENT_TO_GATEWAY,), invites=True)


def _begin() -> tuple[Timetable, Aim]:
    """Also returns the aim of a phase in which any of them may lose its leases."""
    t = Timetable(3, 400, sales=8, broadcaster_count=2, for_sickness=True)
    numbered = tuple(f"gateway-{place + 1}" for place in range(len(t.entrances)))
    errors = (KEPT, SENT_TO_GATEWAY, *ERRORS, *without_lease(numbered))
    return t, Aim(gap_ms=None, errors=errors)


def faults() -> Timetable:
    t, aim = _begin()
    first, second = t.broadcasters
    t.hold(FIT_S, "no fault", CALM)
    for node, sickness, seconds in (
        (first, "flapping", 3),
        (second, "crashing", 6),
        (first, "link-flapping", 3),
        (second, "mute", 7),
        (first, "deaf", 7),
    ):
        sicken(t, node, sickness, seconds)
        t.hold(9, f"{node} is {sickness}", aim)
    sicken(t, t.gateways[0], "crashing", 6)
    for turn, nodes in enumerate(t.minorities):
        fail_over(t, nodes, killed=turn != 1)
        t.hold(8, f"{nodes[0]} fails", aim)
    fail_over(t, t.ledgers[:2], killed=False)
    t.hold(10, "most ledgers frozen", aim)
    for node in t.broadcasters:
        sicken(t, node, "crashing", 6)
    t.hold(FIT_S + 5, "every broadcaster killed", aim)
    return t


def mixed(seed: int) -> Timetable:
    chance = random.Random(seed)
    t, aim = _begin()
    t.hold(FIT_S, "no fault", CALM)
    mix(t, chance, t.entrances[1:], 60)
    for turn in range(5):
        nodes, at = chance.choice(t.minorities), 12 * turn + chance.uniform(0, 6)
        fail_over(t, nodes, killed=chance.random() < 0.5, after=at)
    t.hold(65, "sicknesses and failovers", aim)
    return t


def upgrade() -> Timetable:
    """The broadcasters are new from the start, and the rest roll in the manual's order."""
    t, aim = _begin()
    t.upgrades = True
    t.hold(FIT_S, "broadcasters beside the old release", CALM._replace(invites=False))
    t.do((ACCOUNTS,), "upgrade")
    for node in (*t.ledgers, *t.gateways):
        t.do((node,), "upgrade")
        t.hold(12, f"{node} upgraded", aim)
    t.do((CLIENT,), "upgrade")
    t.hold(20, "the new rules begin", aim)
    t.do((CLIENT,), "require_upgraded")
    return t


BROADCASTS: dict[str, Callable[[], Timetable]] = {
    "broadcast-faults": faults,
    "broadcast-upgrade": upgrade,
    **{f"broadcast-mix-{seed}": partial(mixed, seed) for seed in range(1, 100)},
}
