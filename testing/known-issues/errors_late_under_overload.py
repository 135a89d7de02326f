"""An error should come within 3 s, even beside more retries than a gateway can read."""

import signal
import time

from kit import Site, main, need, rfc3339, within
from streams import Crowd, comes, frame, signed_in


def check(site: Site) -> str | None:
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    bystander = signed_in(site, "ann")
    crowd = Crowd(site, lot=1)

    def late() -> bool:
        bystander.sendall(frame(type="bid", sale="s", lot="1", key=str(time.time()), amount=1))
        return not comes(bystander, '"status":503', 3)

    site.send(signal.SIGSTOP, "l1", "l2")
    need(not late(), "an error was late with no crowd")
    with crowd.retrying():
        shown = within(15, late)
    return "beside a crowd's retries, a bystander had no error within 3 s" if shown else None


main(check)
