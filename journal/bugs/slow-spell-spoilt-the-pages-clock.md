# After a slow spell, the page dated a good bid too early

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** A link was 1.8 s late for a minute, and then cleared. A bid made 0.6 s after a rise, at the new total, was refused for that rise.
Behind a longer backlog the countdown could run long too.

**Cause.** The page kept its quickest round trip for a minute, and then took any.

**Fix.** A reading is kept until a trip is as quick, allowing 6 ms a minute for drift, or contradicts it.

**Cost.** None. A page whose every trip has been slow still dates early, by the quickest's way back.

**Tests.** "a slow spell does not date later bids early", in `clients/web/e2e/delays.js`, and `clock.test.js`.

**A regression,** found by a separate review. A reading can now be kept for hours, but drift counted only in choosing between trips. A stopwatch that gains dated bids late, by up to the latest
ping's way out. With one that loses, a slow trip seemed to contradict the good reading and replaced it, which brought the first bug back. `clock.test.js` shows both. A bid's date and the test for a
contradiction now allow for drift too, so a date is up to 6 ms earlier for each minute of a slow spell.

That allowance was undone once, because the browser test demanded a date with none after 62 s. The test was wrong: a page whose stopwatch had gained 6 ms, and whose ping took 6 ms longer on the
way out, sees the same pongs, and that date is late for it. The test still demands one exact date, now less those 6 ms.

The Java client's dates already allowed for drift, but [its clock did not](java-clock-ignored-drift.md).
