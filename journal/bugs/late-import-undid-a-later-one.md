# An import hung on a frozen gateway, and then undid a later import

**Found by** a separately run test of the staff pages.

**How it showed.** The page said "Reading the file" for over a minute. A corrected file went in through the other gateway. When the first
thawed, a reserve went back from 5,000 to 500.

**Cause.** The upload had no timeout and never changed gateway, and nothing tied it to the state that it had been checked against.

**Fix.** The page and `gavel import` name [a revision](../revisions.md). The page asks its gateway's `/healthz` every 2 s, and after 8 s
with no sign of life sends the file through the next one under the same key. A plain timeout would not do: a long import takes minutes.

**Cost.** One more read for each import. Of two imports of a catalogue started at once, the second is refused.

**Tests.** `clients/web/e2e/crossings.js` and `CrossingEditsApiTest.aFileIsNotImportedOverLaterWork`.
