"""Runs across three regions. Each has a gateway, and the two furthest apart a broadcaster."""

from collections.abc import Callable
from functools import partial

from audit.figures import KEPT, SENT_TO_GATEWAY

from .broadcasts import CALM, FIT_S
from .geography import Geography, Place
from .sick import ERRORS, RETURN_S, fail_over
from .timetable import CLIENT, Aim, Names, Timetable, without_lease

HOME, NEAR, FAR = EVERYWHERE = ("lon", "nyc", "hkg")
ZONES = "abcab"
GOING_HOME_S = 80  # Owners return a minute after their region, or later while lots keep ending.


def _survive_a_region(replicas: int) -> Geography:
    regions = (HOME, NEAR, FAR, HOME, NEAR)[:replicas]
    return _world([Place(*place) for place in zip(regions, ZONES[::-1])], EVERYWHERE)


def _survive_a_zone(replicas: int) -> Geography:
    return _world([Place(HOME, zone) for zone in ZONES[:replicas]], (HOME,))


def _cells() -> Geography:
    """Every gateway but the home's is a guest, and the directory spans the regions."""
    ledgers = [Place(region, zone, region) for region in (HOME, FAR) for zone in ZONES[:3]]
    world = _world([*ledgers, Place(NEAR, "a", NEAR)], (HOME,))
    for node, cell in ("gateway-1", HOME), ("gateway-2", FAR), ("gateway-3", FAR):
        world.places[node] = world.places[node]._replace(cell=cell)
    world.replicas = 3
    return world


def _world(ledgers: list[Place], home: Names) -> Geography:
    places = {f"ledger-{number}": place for number, place in enumerate(ledgers, 1)}
    places |= {f"gateway-{number}": Place(region) for number, region in enumerate(EVERYWHERE, 1)}
    return Geography(places | {"broadcaster-1": Place(HOME), "broadcaster-2": Place(FAR)}, home)


def _begin(world: Geography, seconds: float = FIT_S + 8, sales: int = 5) -> tuple[Timetable, Aim]:
    """Also returns the aim of a phase in which any entrance may lose its leases.

    The sixth sale is live, and takes twice its time when its clerk is far away.
    """
    ledgers = sum(node.startswith("ledger") for node in world.places)
    t = Timetable(ledgers, 200, sales, gateway_count=3, broadcaster_count=2, geography=world)
    t.for_sickness = t.corrections = True
    t.do((CLIENT,), "require_at_home", after=seconds / 2)
    t.hold(seconds, "no fault", CALM._replace(ends_stay=True, no_election=True))
    numbered = tuple(f"gateway-{place + 1}" for place in range(len(t.entrances)))
    return t, Aim(gap_ms=None, errors=(KEPT, SENT_TO_GATEWAY, *ERRORS, *without_lease(numbered)))


def _sicken(t: Timetable, nodes: Names, seconds: float) -> None:
    for place, node in enumerate(t.entrances):
        if node in nodes:
            t.sicknesses.append((place, t.now, t.now + seconds + RETURN_S))


def _lose(t: Timetable, nodes: Names, seconds: float) -> None:
    """They die with no reset reaching the other servers."""
    t.inflict("partition", nodes, t.others((*nodes, CLIENT)))
    t.do(nodes, "kill", after=0.1)
    t.inflict("heal", after=seconds)
    t.do(nodes, "start", after=seconds)
    _sicken(t, nodes, seconds)


def calm(world: Callable[[], Geography], loss: float) -> Timetable:
    geography = world()
    geography.loss = loss
    return _begin(geography, 40, sales=8)[0].beside("bid_files")


def cut_off(world: Callable[[], Geography]) -> Timetable:
    """The home's servers run on, and keep their bidders."""
    t, aim = _begin(world())
    home = t.geography.nodes_in(HOME)
    t.inflict("partition", home, t.others((*home, CLIENT)))
    t.inflict("heal", after=10)
    _sicken(t, home if len(t.geography.home) > 1 else t.others(home), 10)
    t.hold(25, f"{HOME} is cut off", aim)
    return t.beside("bid_files")


def owners(world: Callable[[], Geography]) -> Timetable:
    """Over lossy links, the first ledger and the far entrances stall, and then ledgers fail."""
    t, aim = _begin(world())
    t.geography.loss = 0.01
    for seconds in (0.4, 0.9):
        for nodes in t.ledgers[:1], (t.gateways[-1], t.broadcasters[-1]):
            t.do(nodes, "pause")
            t.do(nodes, "wake", after=seconds)
            _sicken(t, nodes, seconds)
            t.hold(5, f"{nodes[0]} stalls for {seconds} s", aim)
    for turn, node in enumerate(t.ledgers[:3]):
        fail_over(t, (node,), killed=turn != 1)
        t.hold(14, f"{node} fails", aim)
    return t.beside("bid_files")


def links(world: Callable[[], Geography]) -> Timetable:
    """The home's link to each other region is cut each way, and flaps."""
    t, aim = _begin(world())
    home = t.geography.nodes_in(HOME)
    for region in (FAR, NEAR):
        there = t.geography.nodes_in(region)
        for name, sides in ("hears nothing from", (there, home)), ("is mute to", (home, there)):
            t.inflict("one_way_partition", *sides)
            t.inflict("heal", after=6)
            _sicken(t, there, 6)
            t.hold(13, f"{HOME} {name} {region}", aim)
        for at in (0, 4, 8):
            t.inflict("partition", home, there, after=at)
            t.inflict("heal", after=at + 2)
        _sicken(t, there, 10)
        t.hold(17, f"the link to {region} flaps", aim)
    return t.beside("bid_files")


def zones(world: Callable[[], Geography]) -> Timetable:
    t, aim = _begin(world())
    for zone in ZONES[:3]:
        _lose(t, t.geography.nodes_in(HOME, zone), 6)
        t.hold(20, f"zone {zone} is lost", aim._replace(gap_ms=2000))
    fail_over(t, t.geography.nodes_in(HOME, "a"), killed=False)
    t.hold(10, "zone a is frozen", aim._replace(gap_ms=2000))
    _lose(t, t.geography.nodes_in(FAR), 10)
    t.hold(25, f"{FAR} is lost", aim)
    t.do((CLIENT,), "require_at_home")
    return t.beside("bid_files")


def regions(world: Callable[[], Geography]) -> Timetable:
    t, aim = _begin(world())
    bids_go_on = aim._replace(gap_ms=2000)
    for region in (FAR, NEAR, HOME):
        _lose(t, t.geography.nodes_in(region), 10)
        t.hold(10, f"{region} is lost", bids_go_on)
        t.hold(20, f"{region} is back", bids_go_on)
    t.do((CLIENT,), "require_at_home", after=GOING_HOME_S - 20)
    return t.beside("bid_files")


WORLDS: dict[str, Callable[[], Geography]] = {
    **{f"zone-{count}": partial(_survive_a_zone, count) for count in (3, 5)},
    **{f"region-{count}": partial(_survive_a_region, count) for count in (3, 5)},
    "cells": _cells,
}
REGIONS: dict[str, Callable[[], Timetable]] = {
    f"far-{name}-{event}": run
    for name, world in WORLDS.items()
    for event, run in {
        "calm": partial(calm, world, 0),
        "lossy": partial(calm, world, 0.01),
        "cut-off": partial(cut_off, world),
        "owners": partial(owners, world),
        "links": partial(links, world),
        "losses": partial(regions if name.startswith("region") else zones, world),
    }.items()
}
