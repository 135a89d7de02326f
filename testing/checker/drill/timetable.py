"""What a timetable is made of. Times are seconds from the checker's first bid."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from audit.figures import NO_LEASE, SENT_AWAY
from audit.staff import LEAD_IN_S

from .geography import Geography

CLIENT, ACCOUNTS = "client", "accounts"
GATEWAYS = ("gateway-1", "gateway-2")
Names = tuple[str, ...]

NO_QUORUM = ("no_quorum", "outcome_unknown")
LOST_GATEWAY = ("connection_lost", "connection_refused", "overtaken")

# A storm is launched 16 s before its first fault, and holds its bids for 11 s while it connects.
STORM_CONNECTS_S = 11
STORM_EARLY_S = 6
STORM_LEAD_IN_S = 10
# How far a fault from outside may stray from its time. No quorum is declared only within that.
STRAY_S = 1
# A gateway that runs again has 3 s to link, and must then be healthy for 2 s to regain a lease.
REGAIN_S = 5

Action = Literal[
    "start",
    "kill",
    "kill_survivor",
    "pause",
    "wake",
    "crawl",
    "freeze_disk",
    "thaw_disk",
    "fill_disk",
    "free_disk",
    "copy_disk",
    "restore_old_disk",
    "damage_disk",
    "empty_disk",
    "lose_witness",
    "shift_clock",
    "lose_replies",
    "pass_replies",
    "back_up",
    "restore",
    "renew_token",
    "resume_sales",
    "resume_at_once",
    "vouch",
    "status",
    "storm",
    "flood",
    "add_timers",
    "impair",
    "mend",
    "sick_gateways",
    "upgrade",
    "require_upgraded",
    "slow_disk",
    "ignore_syncs",
    "lose_power",
    "stop",
    "shut_down",
    "drain",
    "require_health",
    "renew_certificate",
    "require_new_certificate",
    "change_secret",
    "crowd",
    "require_at_home",
    "sideline",
    "require_sideline",
]
HARDWARE_ACTIONS = {"freeze_disk", "fill_disk", "slow_disk", "shift_clock", "lose_power"}
Fault = Literal[
    "partition",
    "one_way_partition",
    "heal",
    "cap_disk",
    "lossy_network",
    "lift_conditions",
    "power_off",
    "destroy",
    "replace",
    "power_on",
]


def without_lease(gateways: Names) -> Names:
    """What the clients of these gateways meet once they have lost a lease."""
    numbers = [gateway.partition("-")[2] for gateway in gateways]
    return tuple(what.format(number) for number in numbers for what in (NO_LEASE, SENT_AWAY))


class Step(NamedTuple):
    """Something that a node's own machine does."""

    at: float
    node: str
    action: Action
    values: tuple[float | str, ...]


class OutsideStep(NamedTuple):
    """Something that whatever hosts the machines does to them."""

    at: float
    fault: Fault
    sides: tuple[Names, ...]


class Aim(NamedTuple):
    """What a phase must meet. In every phase, an error must also come within 3 s."""

    gap_ms: int | None = 1000
    errors: Names = ()
    no_election: bool = False
    replaced: Names = ()  # Within 2 s, these must own none of the shards that they did.
    owner: Names = ()  # These must own a shard as the phase begins.
    none_shut_out: bool = True  # No bid written 100 ms before its lot's end is refused as closed.
    resumes: bool = True
    stale: bool = False
    close_late_ms: int | None = None
    first_answer_ms: int | None = None
    hammer_ms: int | None = None
    spared_ms: int | None = None  # For closes and hammers in sales that avoid the sick gateway.
    ends_stay: bool = False
    invites: bool = False  # Some bid must be decided through a broadcaster.
    overloads: bool = False  # Its storm proves nothing unless some bids get `overloaded`.


class Period(NamedTuple):
    at: float
    name: str
    aim: Aim


@dataclass
class Timetable:
    replicas: int
    rate: int
    sales: int = 12
    busy_loops: int = 0
    one_end: float = 0  # If given, each sale has one lot, and all are due then.
    gateway_count: int = len(GATEWAYS)
    broadcaster_count: int = 0
    corrections: bool = False  # Its clerks also correct slips, and price lots by the piece.
    for_sickness: bool = False  # The checker also pings behind its bids, and pauses some sales.
    spared_sales: int = 0  # So many of the sales avoid the last gateway.
    upgrades: bool = False  # Every node begins on the old release.
    geography: Geography = field(default_factory=Geography)
    on_one_machine: bool = False  # It takes the actions of one_machine.py.
    archives: bool = False  # Only on one machine.
    now: float = 0
    sicknesses: list[tuple[int, float, float]] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    outside: list[OutsideStep] = field(default_factory=list)
    periods: list[Period] = field(default_factory=list)

    @property
    def ledgers(self) -> Names:
        return tuple(f"ledger-{number + 1}" for number in range(self.replicas))

    @property
    def gateways(self) -> Names:
        return tuple(f"gateway-{number + 1}" for number in range(self.gateway_count))

    @property
    def broadcasters(self) -> Names:
        return tuple(f"broadcaster-{number + 1}" for number in range(self.broadcaster_count))

    @property
    def entrances(self) -> Names:
        return self.gateways + self.broadcasters

    @property
    def nodes(self) -> Names:
        return (*self.ledgers, *self.entrances, ACCOUNTS, CLIENT)

    @property
    def minorities(self) -> list[Names]:
        """Three largest minorities, which between them hold every ledger."""
        size, ring = self.replicas // 2, self.ledgers * 2
        return [ring[turn * size :][:size] for turn in range(3)]

    @property
    def lead_in_s(self) -> float:
        """Each sale takes several commits to create, and those may cross oceans."""
        return LEAD_IN_S + (4 * self.sales if self.geography.places else 0)

    @property
    def seconds_of_lots(self) -> float:
        """An outage gives back its time and as much again, so fewer lots last until the end."""
        if self.one_end:
            return self.one_end
        if self.on_one_machine:
            return self._seconds_of_closes() + 5
        if self.for_sickness:
            return self.now
        spans = zip(self.periods, self.periods[1:])
        return self.now + 10 - 2 * sum(b.at - a.at for a, b in spans if a.name.startswith("!"))

    def _seconds_of_closes(self) -> float:
        """At most, since no lot closes in an outage, or for as long again after it."""
        closing = outage = grace = 0.0
        ends = [period.at for period in self.periods[1:]] + [self.now]
        for period, end in zip(self.periods, ends):
            length = end - period.at
            if period.aim.resumes:
                closing, outage, grace = closing + max(0, length - grace), 0, max(0, grace - length)
            else:
                outage += length
                grace = max(grace, outage)
        return closing

    @property
    def storm_lead_in(self) -> float:
        """Pages take longer to connect than silent clients."""
        return STORM_LEAD_IN_S + 4 * self.on_one_machine

    @property
    def fails_hardware(self) -> bool:
        return any(step.action in HARDWARE_ACTIONS for step in self.steps)

    @property
    def outages(self) -> list[tuple[float, float]]:
        """The periods in which no bid need succeed. A recovery is not one of them."""
        ends = [period.at for period in self.periods[1:]] + [self.now]
        return [(p.at, end) for p, end in zip(self.periods, ends) if not p.aim.resumes]

    @property
    def frozen_gateways(self) -> list[tuple[int, float, float]]:
        """Each one's place in the list, and when it is paused and woken."""
        steps = sorted(step for step in self.steps if step.node in self.entrances)
        wakes = [step for step in steps if step.action == "wake"]
        return [
            (
                self.entrances.index(node),
                at,
                next(w.at for w in wakes if w.node == node and w.at > at),
            )
            for at, node, action, _ in steps
            if action == "pause"
        ]

    def others(self, nodes: Names) -> Names:
        return tuple(node for node in self.nodes if node not in nodes)

    def do(self, nodes: Names, action: Action, *values: float | str, after: float = 0) -> None:
        self.steps += [Step(self.now + after, node, action, values) for node in nodes]

    def inflict(self, fault: Fault, *sides: Names, after: float = 0) -> None:
        self.outside.append(OutsideStep(self.now + after, fault, sides))

    def hold(self, seconds: float, name: str, aim: Aim) -> None:
        self.periods.append(Period(self.now, name, aim))
        self.now += seconds

    def beside(self, name: str) -> "Timetable":
        """The sideline of that name runs through everything that has been added."""
        self.steps.append(
            Step(0, CLIENT, "sideline", (name, self.now, json.dumps(self.sicknesses)))
        )
        self.do((CLIENT,), "require_sideline", name)
        return self

    @contextmanager
    def storm(self, *rate: int) -> Iterator[None]:
        """A hot-lot storm runs through everything that is added within."""
        launched = self.now - STORM_EARLY_S
        self.hold(self.storm_lead_in, "a storm begins", Aim())
        yield
        begins = launched + STORM_CONNECTS_S
        self.steps.append(Step(launched, CLIENT, "storm", (self.now - begins, begins, *rate)))
