# Bringing the room back

## The questions

They were written before the machines were borrowed. Only the full size has 300,000 pages that choose among 22 broadcasters, and one owner that hears them all.

1. After the ledgers lose power, every server restarts, or a zone dies: when do the servers listen, when are half, 90% and all of the pages back, and what do the machines do meanwhile?
2. Is any timely bid still refused as `closed`, now that an outage stays open while the doors are jammed?
3. What does each later change gain there, and what is the bare loop's time on the same machines?
