# The console's warnings swallowed taps

**Found by** a separately run attempt to break the fixes to the console. The one that keeps warnings in view brought it.

**How it showed.** On a tablet's short screen and a slow link, "Waiting for an answer" appeared over Hammer, took the tap, and went away. No hammer fell, and nothing said so.

**Cause.** The warnings stick to the bottom of the screen, over the buttons.

**Fix.** A tap on them adds a warning that it did nothing, and that the buttons are further down. The next command clears that warning, so the log also names the button that was covered, as not done.

| Other way | Why not |
|---|---|
| Let the tap through | A clerk who taps a warning to dismiss it would bring down a hammer that they cannot see |
| Move the buttons up | The next tap would land on another button |

**Tests.** The browser tests "a warning is in view on a small laptop" and "a tap on a button that a warning covers is logged as not done".
