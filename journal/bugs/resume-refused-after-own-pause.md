# U was refused just after the clerk's own pause

**Found by** a browser test that failed once, on a machine with a load average over 100.

**How it showed.** S and then U left the sale paused, with "paused or resumed by another request".

**Cause.** The console counted its pause when the answer came, and read the new revision afterwards. A U pressed between the two saw no pause still
to come, and so went by the revision from before it. The first guess was that the read had been refused under load. Three reruns passed, which proved nothing.

**Fix.** The pause was counted after that read. [A later fix](resume-ended-a-later-pause.md) does without the read.

**Test.** "U ends the clerk's own pause although the screen has yet to show it", in `clients/web/e2e/keys.js`, which holds the read.
