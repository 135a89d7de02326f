# Two saves of the terms crossed, and the form put old terms back

**Found by** reading, and then shown by a separately run test of the staff pages.

**How it showed.** Two people saw "Saved." and one edit was gone, 10 times of 10. Two who created one id both succeeded. With no race, the
form went on showing a premium that a colleague had changed, and the next edit of that box restored it.

**Cause.** The page read the sale and replaced it with no condition, and never showed the answer.

**Fix.** The save names [a revision](../revisions.md), or 0 to create. It starts again if other terms changed, and is refused if an edited
one did. The form then shows the sale as it is, keeping the edits that are still unsaved.

**Cost.** One more read for each save.

**Tests.** Three in `clients/web/e2e/crossings.js`, and `CrossingEditsApiTest`. Edits went unguarded in an upgrade from 0.3.0, which [can no longer happen](../previous-release-only.md).
