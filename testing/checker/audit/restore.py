"""A restore loses what came after the backup. This is the part of a record that it must honour."""

from dataclasses import replace

from .record import SaleRecord, Window


def outside(record: SaleRecord, lost: Window) -> SaleRecord:
    """Leaves out each key that was in use between the start of the backup and the restore."""
    gone = {
        key
        for (_, key), attempts in record.attempts_by_key().items()
        if attempts[0].sent < lost[1] and max(attempt.done for attempt in attempts) > lost[0]
    }
    return replace(
        record,
        attempts=[attempt for attempt in record.attempts if attempt.key not in gone],
        histories={
            lot: [event for event in events if event.get("key") not in gone]
            for lot, events in record.histories.items()
        },
    )


def shown_outside(record: SaleRecord, lost: Window) -> SaleRecord:
    """Leaves out the states and notices that came in that time."""
    return replace(
        record,
        sightings=[each for each in record.sightings if not lost[0] < each.seen < lost[1]],
        notes=[note for note in record.notes if not lost[0] < note.at < lost[1]],
    )
