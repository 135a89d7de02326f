# A file with strange headings offered nothing to map

**Found by** a separately run test of the pages.

**How it showed.** `Los;Titel;Startpreis` got "no header was found". A catalogue with a Description and no Title was told to map one, with no menu.

**Cause.** A header was a row with a known required heading, and only unknown columns were asked about.

**Fix.** Failing that, the fullest row of short words is the header, which can only lead to questions. If too few columns are unknown to supply the required ones, the known ones are asked about too.

**Tests.** `NothingDroppedTest.headingsThatAreAllStrangeAreAskedAbout`.
