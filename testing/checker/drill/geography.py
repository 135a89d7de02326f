"""Where a run's nodes are in the world. The client is beside every gateway, as bidders are."""

from dataclasses import dataclass, field
from typing import NamedTuple

from .links import Conditions

ROUND_TRIPS_S = {
    frozenset({"lon", "nyc"}): 0.08,
    frozenset({"nyc", "hkg"}): 0.2,
    frozenset({"lon", "hkg"}): 0.28,
}
JITTER_S = 0.005


class Place(NamedTuple):
    region: str
    zone: str = ""
    cell: str = ""


@dataclass
class Geography:
    places: dict[str, Place] = field(default_factory=dict)
    home: tuple[str, ...] = ()  # The house's.
    replicas: int = 0  # If not one on each ledger.
    loss: float = 0  # Each way, between regions.

    def nodes_in(self, region: str, zone: str = "") -> tuple[str, ...]:
        within = (name for name, place in self.places.items() if place.region == region)
        return tuple(name for name in within if zone in ("", self.places[name].zone))

    def options(self, node: str) -> list[str]:
        place = self.places[node]._asdict() if node in self.places else {}
        return [f"--{name}={value}" for name, value in place.items() if value]

    def links_from(self, node: str) -> dict[str, Conditions]:
        """To the nodes of other regions."""
        here = self.places.get(node)
        return {
            name: Conditions(
                ROUND_TRIPS_S[frozenset({here.region, place.region})] / 2,
                self.loss,
                jitter_s=JITTER_S,
            )
            for name, place in self.places.items()
            if here and place.region != here.region
        }
