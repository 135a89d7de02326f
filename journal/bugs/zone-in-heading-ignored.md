# A zone in a heading was ignored

**Found by** a separately run test of imports.

**How it showed.** `End Time (UTC)` in a London sale closed lots an hour early. Seen beside it: `10:00-11:00` was read with an offset
of -11:00, and a date formatted `d"th" mmmm` as midnight.

**Cause.** Remarks were stripped before anything read them. The test for hours in a format saw the h of a quoted "th".

**Fix.** A zone that the heading or a Time Zone column states must be the one in force: by its offset at that time, or else by one of
its names. An offset that would be a later time of day is refused, unless the zone has it or the cell has seconds, a T or UTC. Hours
are looked for outside quotes.

**Cost.** Such a file needs `--zone`. A short remark that looks like an abbreviation, such as `(last)`, is refused too.

**Test.** `TwoReadingsTest.aHeadingsZoneMustBeTheOneInForce`, `aSpanOfTimeIsNoOffset`; `WrittenWorkbookTest.datesAreKnownInEveryForm`.

**Not done.** The heading's zone is never used: many in Britain write GMT all year. `EST` at first passed in a New York
summer, and is now refused as the name of another season.
