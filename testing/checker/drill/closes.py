"""Short runs of one fault each, across the moment at which a lot of every sale is due.

Half the sales have a soft close. They are spread over the shards, so the ledger that is struck as
the owner of some is a follower of the rest.
"""

from collections.abc import Callable

from .timetable import (
    CLIENT,
    GATEWAYS,
    LOST_GATEWAY,
    NO_QUORUM,
    REGAIN_S,
    Aim,
    Names,
    Timetable,
    without_lease,
)

OWNER, FOLLOWERS = ("ledger-1",), ("ledger-2", "ledger-3")
SHED = ("overloaded", *NO_QUORUM)
OVERLOAD_RATE = 66_667

HEARD = Aim(gap_ms=None, resumes=False, close_late_ms=5000)


def _until(end: float, before: float) -> Timetable:
    t = Timetable(3, rate=1500, one_end=end)
    t.hold(end - before, "no fault", Aim(gap_ms=None))
    return t


def _frozen(nodes: Names, before: float, after: float, aim: Aim) -> Timetable:
    t = _until(4, before)
    t.do(nodes, "pause")
    t.do(nodes, "wake", after=before + after)
    t.hold(before + after + 2, f"{'+'.join(nodes)} frozen across the end", aim)
    return t


def owner_frozen() -> Timetable:
    return _frozen(OWNER, 0.27, 0.02, HEARD._replace(owner=OWNER))


def followers_frozen() -> Timetable:
    return _frozen(FOLLOWERS, 0.27, 0.02, HEARD._replace(owner=OWNER))


def gateway_frozen() -> Timetable:
    """It stays frozen for longer than a close may wait for it."""
    errors = ("silence", *LOST_GATEWAY, *without_lease(GATEWAYS[:1]))
    t = _frozen(GATEWAYS[:1], 0.27, 7, HEARD._replace(errors=errors))
    t.hold(REGAIN_S - 2, "it regains its leases", HEARD._replace(errors=errors))
    t.hold(1, "it has them again", HEARD._replace(errors=("silence", *LOST_GATEWAY)))
    return t


def owner_unreachable() -> Timetable:
    t = _until(14, 12)
    aim = HEARD._replace(errors=SHED, owner=OWNER)
    t.inflict("partition", OWNER, GATEWAYS)
    t.inflict("heal", after=12.5)
    # A close cannot be seen through the cut, so it is late by as long as the links take to return.
    t.hold(15, "ledger-1 cut from the gateways", aim._replace(close_late_ms=None))
    return t


def gateways_killed() -> Timetable:
    t = _until(6, 3)
    t.do(GATEWAYS, "kill")
    t.do(GATEWAYS, "start", after=3.2)
    t.hold(10, "every gateway killed", HEARD._replace(errors=SHED + LOST_GATEWAY))
    return t


def gateways_without_quorum() -> Timetable:
    t = _until(6, 3)
    aim = Aim(gap_ms=None, errors=SHED + LOST_GATEWAY, resumes=False)
    t.do(GATEWAYS + FOLLOWERS, "kill")
    t.do(GATEWAYS, "start", after=1)
    t.hold(22, "new gateways, and no quorum", aim)
    t.do(FOLLOWERS, "start")
    t.hold(12, "the quorum is back", aim)
    return t


def flooded() -> Timetable:
    t = _until(6, 4)
    t.do((CLIENT,), "flood", 5)
    t.hold(6, "one bidder floods two sales", HEARD)
    return t


def overloaded() -> Timetable:
    """Bids may wait unread in a gateway's sockets, so the time of writing proves nothing."""
    t = _until(11, 3)
    errors = (*SHED, *LOST_GATEWAY, "silence", "rate_limited")
    t.do((CLIENT,), "storm", 3, t.now, OVERLOAD_RATE, "hard-close", after=-14)
    t.hold(
        6,
        "an overloaded storm",
        Aim(gap_ms=None, errors=errors, resumes=False, none_shut_out=False, overloads=True),
    )
    return t


CLOSES: dict[str, Callable[[], Timetable]] = {
    "close-owner-frozen": owner_frozen,
    "close-followers-frozen": followers_frozen,
    "close-gateway-frozen": gateway_frozen,
    "close-owner-unreachable": owner_unreachable,
    "close-gateways-killed": gateways_killed,
    "close-gateways-without-quorum": gateways_without_quorum,
    "close-flooded": flooded,
    "close-overloaded": overloaded,
}
