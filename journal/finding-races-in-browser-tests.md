# Finding races in the browser tests

Some browser tests failed now and then on a busy machine, and never when they were run again. A page hears of its own command twice, by its answer and by the stream, and a test that waits for one takes the other for granted.

| Way to find them | Result |
|---|---|
| Run the suite on a busy machine, two clusters on four cores | 276 of 277 passed. The failure was no race: a change to the page's pings had outdated the script of its traffic |
| In a copy of the pages, hand on every message of the stream 150 ms late | 1 race in 290 tests |
| Likewise every answer over HTTP | 3 races |
| The stream 700 ms late, for the 74 tests that type at the console | No more |

Load makes either order possible, but rarely. A fixed delay makes the rare order certain, so one run shows it. The script of the page's traffic stops the page's timers, and so cannot run with either delay.

| Test | What it took for granted |
|---|---|
| Z undoes an ask | That the stream had followed a strike by the time its dialog closed |
| K puts back a lot | That an opening had its answer by the time the stream showed it |
| A platform gets a key, and finding one's way in a large sale | That the list of sales, which has a button of the same name, had gone by the next press |

The pages were right in all four, and each test now waits for the condition. A fifth, which had failed once, was [the page's fault](bugs/reserve-was-drawn-afresh.md).
Answers 700 ms late, and a slow browser, were not tried.
