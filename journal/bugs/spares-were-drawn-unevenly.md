# A dead zone's pages went unevenly to the survivors

**Found by** a separately run test at full size.

**How it showed.** Survivors got 3,050 to 6,800 of the dead zone's pages. Those with fewest had let them in after 6.5 s, and those with most after 12 to 16 s. Another 450 pages took 20 to 29 s.

**Cause.** A page's spares are the broadcasters that carry its sale when it loads, and the next few. So a crowd's early pages all named the same few. The 450 fit the share with four dead spares, which dialled their own broadcaster three times before the fifth.

**Fix.** Once a sale has had 4,000 arrivals, its spares are drawn evenly from about 40 broadcasters or more. A page tries all five spares before it favours its own.

**Cost.** When a broadcaster dies, a middling sale's pages scatter over more of the pool, and its closes then wait for more broadcasters.

**Tests.** `SeatingTest`, where one broadcaster was the first spare of 12,590 pages against an even 9,090, and `crowd.test.js`.
