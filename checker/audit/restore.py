"""A restore loses what came after the backup. This is the part of a record that it must honour."""

from dataclasses import replace

from .record import Json, SaleRecord, Window


def outside(record: SaleRecord, lost: Window) -> SaleRecord:
    """Leaves out each key that was in use between the start of the backup and the restore."""
    gone = {
        key
        for (_, key), attempts in record.attempts_by_key().items()
        if attempts[0].sent < lost[1] and max(attempt.done for attempt in attempts) > lost[0]
    }
    booked_at = {booking["lot"]: booking.get("at") for booking in record.bookings}

    def dated(lot: str, event: Json) -> Json:
        """A close that was recovered from a booking has a reason, and the backup's time."""
        recovered = event["type"] == "closed" and "reason" in event
        return event | {"at": booked_at[lot]} if recovered else event

    return replace(
        record,
        attempts=[attempt for attempt in record.attempts if attempt.key not in gone],
        histories={
            lot: [dated(lot, event) for event in events if event.get("key") not in gone]
            for lot, events in record.histories.items()
        },
    )
