"""A bidder who changes a watch list, one request at a time, and reads it after each."""

from collections.abc import Iterator

from .record import Json

FILE = "watches.json"


def watch_lists_are_kept(steps: list[Json]) -> Iterator[str]:
    due: set[str] = set()
    for step in steps:
        first, second = step["answers"]
        due = due | {step["number"]} if step["method"] == "PUT" else due - {step["number"]}
        if first[0] != 200 or first != second:
            yield f"a change or its retry got a wrong answer: {step}"
        if sorted(due) != sorted(step["after"]):
            yield f"the watch list should be {sorted(due)}: {step}"
            break
