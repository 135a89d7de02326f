#!/usr/bin/env python3
"""Which sequences of faults recover unaided, under today's rule and under each candidate.

A step is one event, or two at once. After it, every rule that can fire does, as if 10 s had passed.
Logs are reduced to the absence that they end in, so this says nothing about safety. Each candidate
runs in lockstep with today's rule, for some steps or until no new pair of states turns up.
"""

from collections import Counter
from functools import cache
from itertools import combinations, permutations
from typing import NamedTuple

NAMES = "ABCDE"
STORE = -1
KEEPS_WITNESS = ("is cut off", "pauses", "stops")
LOSES_DATA = ("crashes, disk old", "shuts down, disk old")
FAULTS = KEEPS_WITNESS + ("crashes", "shuts down") + LOSES_DATA
NOBODY: frozenset[int] = frozenset()

Event = tuple[int, str]


class Rule(NamedTuple):
    name: str
    archive: bool
    logs_absence: bool = False
    release: str = "never"  # or "when needed", or "early"
    leaves_at: tuple[str, ...] = ()  # the faults before which a node binds itself


class Log(NamedTuple):
    rank: int = 0
    absent: frozenset[int] = NOBODY
    bound: frozenset[int] = NOBODY  # those that have not released, or never had to


class Node(NamedTuple):
    fault: str = ""  # or "is cut off", "pauses" or "is down"
    proven: bool = True
    needs_store: bool = False
    damaged: bool = False
    excusers: frozenset[int] = NOBODY  # who can excuse its pause
    log: Log = Log()


class State(NamedTuple):
    nodes: tuple[Node, ...]
    store_up: bool = True
    serving: bool = True


class Cluster:
    """A state while a step changes it."""

    def __init__(self, rule: Rule, state: State) -> None:
        self.rule, self.nodes, self.store_up = rule, list(state.nodes), state.store_up
        self.everyone = frozenset(range(len(self.nodes)))

    def change(self, n: int, **fields: object) -> None:
        self.nodes[n] = self.nodes[n]._replace(**fields)

    def up(self) -> frozenset[int]:
        return frozenset(n for n in self.everyone if not self.nodes[n].fault)

    def is_quorum(self, nodes: frozenset[int]) -> bool:
        return 2 * len(nodes) > len(self.nodes)

    def shuns(self, a: int, b: int) -> bool:
        return a in self.nodes[a].log.bound and b in self.nodes[a].log.absent

    def works(self) -> bool:
        proven = [n for n in self.up() if self.nodes[n].proven]
        return any(
            self.is_quorum(frozenset(n for n in proven if self.backs(n, leader)))
            for leader in proven
        )

    def backs(self, n: int, leader: int) -> bool:
        lead = self.nodes[leader].log.rank - self.nodes[n].log.rank
        is_willing = lead > 0 or (lead == 0 and not self.shuns(n, leader))
        return is_willing and not self.shuns(leader, n)

    def prove(self, n: int, log: Log) -> None:
        self.nodes[n] = Node(log=log)

    def commit(self, absent: frozenset[int], bound: frozenset[int]) -> None:
        # Today's rule never reads a rank, and doing without spares states.
        rank = (self.rule.name != "today") + max(node.log.rank for node in self.nodes)
        for n in self.up():
            self.prove(n, Log(rank, absent, bound if absent else NOBODY))

    def apply(self, n: int, what: str) -> None:
        if n == STORE:
            self.store_up = what == "returns"
        elif what == "returns":
            node = self.nodes[n]
            if node.fault == "pauses":
                excused = self.is_quorum(node.excusers & self.up() | {n})
                self.change(n, proven=node.proven and excused)
            self.change(n, fault="", excusers=NOBODY)
        else:
            self.fail(n, what)

    def fail(self, n: int, what: str) -> None:
        if what.split(",")[0] in self.rule.leaves_at and self.works():
            if all(self.nodes[m].proven for m in self.up()):
                self.commit(self.everyone - self.up(), frozenset({n}))
        self.change(n, fault=what)
        if what in ("pauses", "stops"):
            self.change(n, fault="pauses", excusers=self.up() if self.nodes[n].proven else NOBODY)
        if what != "is cut off":
            for m in self.everyone:
                self.change(m, excusers=self.nodes[m].excusers - {n})
        if what not in KEEPS_WITNESS:
            self.change(n, fault="is down", proven=False, needs_store=self.rule.archive)
        if what in LOSES_DATA:
            self.change(n, damaged=True, log=Log())

    def release(self) -> None:
        for n in self.up():
            node = self.nodes[n]
            is_needed = node.log.absent & self.up()
            is_early = self.everyone - node.log.absent - self.up()
            wants = {"never": False, "when needed": is_needed, "early": is_needed or is_early}
            if self.store_up and node.proven and wants[self.rule.release]:
                for m, other in enumerate(self.nodes):
                    if other.log.rank == node.log.rank:
                        self.change(m, log=other.log._replace(bound=other.log.bound - {n}))

    def survey(self) -> None:
        up = self.up()
        doubted = frozenset(n for n in up if not self.nodes[n].proven)
        best = max((self.nodes[n].log for n in up), key=lambda log: log.rank, default=Log())
        holders = frozenset(n for n in up if self.nodes[n].log.rank == best.rank)
        if self.rule.logs_absence:
            is_seconded = bool(up - doubted) or self.is_quorum(holders)
            may_read = self.store_up or self.rule.release == "never"
        else:
            is_seconded, may_read = bool(up - doubted), True
        is_short = (
            self.everyone - up <= best.absent
            and doubted - best.absent <= best.bound
            and is_seconded
            and may_read
        )
        for n in doubted:
            has_hints = self.store_up or not self.nodes[n].needs_store
            if has_hints and (up == self.everyone or (is_short and n not in best.absent)):
                self.prove(n, best)

    def settle(self) -> State:
        before = None
        while before != self.nodes and not self.works():
            before = list(self.nodes)
            self.survey()
            if not self.works():
                self.release()
        serving = self.works()
        if serving:
            can_log = self.store_up or self.rule.release == "never"
            absent = self.everyone - self.up() if self.rule.logs_absence and can_log else NOBODY
            self.commit(absent, self.up())
            for n in self.everyone:
                if self.nodes[n].fault == "pauses" and self.nodes[n].proven:
                    self.change(n, excusers=self.nodes[n].excusers | self.up())
        ranks = sorted({node.log.rank for node in self.nodes} | {0})
        for n, node in enumerate(self.nodes):
            self.change(n, log=node.log._replace(rank=ranks.index(node.log.rank)))
        return State(tuple(self.nodes), self.store_up, serving)


@cache
def after(rule: Rule, state: State, step: tuple[Event, ...]) -> State:
    cluster = Cluster(rule, state)
    for event in step:
        cluster.apply(*event)
    return cluster.settle()


def steps(state: State, rule: Rule, together: bool) -> list[tuple[Event, ...]]:
    events = [(STORE, "fails" if state.store_up else "returns")] if rule.archive else []
    # Only a leave tells a clean stop from any other.
    faults = [it for it in FAULTS if rule.leaves_at or not it.startswith(("stops", "shuts"))]
    for n, node in enumerate(state.nodes):
        events += [(n, what) for what in (("returns",) if node.fault else faults)]
    pairs = [(a, b) for a, b in combinations(events, 2) if a[0] != b[0] and together]
    damaged = {n for n, node in enumerate(state.nodes) if node.damaged}
    return [
        step
        for step in [(event,) for event in events] + pairs
        if 2 * len(damaged | {n for n, what in step if what in LOSES_DATA}) < len(state.nodes)
    ]


def describe(sequence: tuple[tuple[Event, ...], ...]) -> str:
    return "; ".join(
        " and ".join(f"{'the store' if n == STORE else NAMES[n]} {what}" for n, what in step)
        for step in sequence
    )


@cache
def renamed(node: Node, order: tuple[int, ...]) -> tuple[object, ...]:
    sets = node.excusers, node.log.absent, node.log.bound
    return (*node[:4], node.log.rank, *(tuple(n in nodes for n in order) for nodes in sets))


@cache
def shape(old: State, new: State) -> tuple[object, ...]:
    """The same for pairs of states that differ only in the nodes' names."""
    orders = permutations(range(len(old.nodes)))
    return old.store_up, min(
        tuple(renamed(state.nodes[n], order) for n in order for state in (old, new))
        for order in orders
    )


def compare(rule: Rule, replicas: int, depth: int, together: bool) -> None:
    """A sequence is followed no further once the candidate waits where today's rule does not."""
    today = Rule("today", rule.archive)
    start = State((Node(),) * replicas)
    seen = {shape(start, start): ()}
    frontier, gains, losses = [(start, start)], 0, []
    for _ in range(depth):
        reached = []
        for old, new in frontier:
            for step in steps(old, rule, together):
                pair = after(today, old, step), after(rule, new, step)
                if shape(*pair) not in seen:
                    seen[shape(*pair)] = seen[shape(old, new)] + (step,)
                    gains += pair[1].serving and not pair[0].serving
                    (losses if pair[0].serving and not pair[1].serving else reached).append(pair)
        frontier = reached
    cures = Counter(
        "until the store returns"
        if not new.store_up and after(rule, new, ((STORE, "returns"),)).serving
        else "for a node or an operator"
        for _, new in losses
    )
    print(
        f"{rule.name}, {replicas} replicas, {'steps of two' if together else 'single events'},"
        f" {f'{depth} steps' if frontier else 'any length'}:"
        f" {len(seen)} states, {gains} newly serve, {len(losses)} newly wait {dict(cures) or ''}",
        flush=True,
    )
    if losses:
        print(f"    such as: {describe(seen[shape(*losses[0])])}")
    after.cache_clear()
    shape.cache_clear()


WITNESSED = Rule("absence, released early", True, True, "early")
LEAVE = Rule("leave at a shutdown", False, leaves_at=("shuts down",))
CANDIDATES = (
    Rule("absence, never released", False, True),
    Rule("absence, released when needed", True, True, "when needed"),
    WITNESSED,
    Rule("leave at every stop", False, leaves_at=("shuts down", "stops")),
    LEAVE,
)

ROWS = (
    (3, "C crashes; A shuts down; A returns"),
    (3, "C crashes; A shuts down, disk old; A returns"),
    (3, "C crashes; A crashes; A returns"),
    (3, "C crashes; A crashes, disk old; A returns"),
    (3, "C crashes; A crashes; A returns; B crashes, disk old; B returns"),
    (3, "C crashes; A pauses and B pauses; A returns and B returns"),
    (3, "C crashes; A crashes and B crashes; A returns; B returns"),
    (3, "C crashes; A crashes and B crashes, disk old; A returns; B returns"),
    (3, "C crashes; A crashes; B crashes; A returns; B returns"),
    (3, "C crashes and A crashes; A returns"),
    (3, "A crashes; C crashes; A returns"),
    (3, "C is cut off; B crashes; C returns"),
    (3, "C pauses; B crashes; C returns"),
    (3, "C crashes; B crashes; C returns"),
    (3, "C is cut off; B crashes; S fails; C returns"),
    (3, "C is cut off; S fails; B crashes; C returns"),
    (3, "C is cut off; B crashes and S fails; C returns"),
    (3, "C crashes; S fails; A crashes; A returns"),
    (3, "C crashes; S fails; S returns; A crashes; A returns"),
    (5, "E crashes; D crashes; A crashes, disk old; A returns"),
    (5, "E crashes; A crashes and B crashes; A returns and B returns"),
    (5, "E is cut off; D is cut off; A crashes and B crashes; D returns and E returns"),
)


def play(rule: Rule, replicas: int, row: str) -> str:
    state = State((Node(),) * replicas)
    for text in row.split("; "):
        step = tuple((NAMES.find(event[0]), event[2:]) for event in text.split(" and "))
        state = after(rule, state, step)
    return "goes on" if state.serving else "waits"


def main() -> None:
    rules = (Rule("today", True), WITNESSED, LEAVE)
    print("| Sequence (S is the store) | Today | With an archive | With none |\n|---|---|---|---|")
    for replicas, row in ROWS:
        verdicts = [
            play(rule, replicas, row) if rule.archive or "S " not in row else "" for rule in rules
        ]
        print(f"| {'Of five: ' if replicas == 5 else ''}{row} | {' | '.join(verdicts)} |")
    print(flush=True)
    for rule in CANDIDATES:
        compare(rule, 3, 9 if rule.archive else 100, together=False)
        compare(rule, 3, 5 if rule.archive else 100, together=True)
    for rule in (WITNESSED, LEAVE):
        compare(rule, 5, 6, together=False)


if __name__ == "__main__":
    main()
