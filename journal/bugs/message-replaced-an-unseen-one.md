# One clerk's message replaced another's unseen

**Found by** a separately run test in a browser.

**How it showed.** A colleague put a message up while the dialog was open, and Show replaced it with no word.

**Cause.** The dialog read the messages only as it opened.

**Fix.** It reads them again at the press. If they have changed, it shows the new one and needs a second press.

**Cost.** One more read. Two presses within a round trip can still cross, and a pause's message does not wait for the check. Both messages are in the sale's history.

**Tests.** "a message replaces none that its clerk has not seen", in `clients/web/e2e/aids.js`.
