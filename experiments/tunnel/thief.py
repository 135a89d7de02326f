"""Takes a share of a core in short freezes, as a slower or throttled host would."""

import sys
import time

PERIOD = 0.004

share = float(sys.argv[1])
while share:
    while time.monotonic() % PERIOD < share * PERIOD:
        pass
    time.sleep(PERIOD - time.monotonic() % PERIOD)
