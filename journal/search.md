# Searching a large catalogue

**Problem.** A separately run test of an 800-lot sale found that "mahogany clock", "sevres", "child's" and "#412" found nothing, and that "790" put lot 790 below every "circa 1790".
The match was written twice, in the page for small sales and in the ledger for large ones. The ledger decoded 2,000 lots for each request, on the thread that orders bids, so a search of
50,000 lots took 25 round trips for each key pressed.

**Roofline.** 50,000 titles are 2.3 MB. A search need cost no more than one confirmed read and the entries that it returns.

| Option | Verdict |
|---|---|
| Scan the stored lots on another thread | It spares bids, but still decodes every lot for every search |
| Store an index of words | Every import would write about eight more rows for each lot, old sales would need a migration, and parts of words would no longer match, as they did in 0.4.0 |
| Keep the titles in each gateway, or each page | Hundreds of gateways would each read the whole catalogue from one owner |
| Lucene | It brings threads and files to a module that must have neither |
| **Keep the titles in the owner's memory, and let searches build that** | Chosen. It alone was built |

A block holds the folded titles of 250 lots in one string. A request builds at most eight blocks or passes over 4 million characters, and then returns a cursor, as it always could.
So no request grows with the catalogue, and a cold index takes as many requests as the old scan. A block is dropped, not mended, when one of its lots is added, retitled or closed. A bid drops nothing.
The index shares the cache's budget. It also knows which lots have closed, so it replaced the marker by which lists of open lots skipped the closed ones.

## Measured

`bench/search` ran three times for each version, alternately, with each size's cluster on 16 cores of an otherwise idle 32-vCPU EPYC virtual machine. Nodes were prepared and sized for two cores, on loopback with no TLS.
The later version also has other changes of the same day.

| 50,000 lots, ms | Before | After |
|---|---|---|
| A word that only the last lot has | 166, 186, 180 | 3.5, 2.7, 4.1 |
| Two common words that share no title | 134, 145, 145 | 16, 10, 12 |
| The Closed list, with one closed lot near the end | 86, 104, 96 | 3.2, 1.7, 2.0 |
| The first search, which builds the index | 373, 351, 425 | 498, 456, 500 |
| On the page, from the last key to the result | 211, 196, 237 | 138, 136, 139 |
| A bid's p99 with no searches | 6.4, 9.8, 6.7 | 9.5, 9.0, 9.6 |
| A bid's p99 while four clients search without a pause | 23, 24, 28, at 9 searches a second | 11, 8.6, 11, at 1,200 to 1,800 |
| A gateway's CPU for the HTTP requests that load the page | 2.6, 2.6, 2.9, for 162 KB | 2.6, 2.4, 2.8, for 118 KB |

| 50 lots, ms | Before | After |
|---|---|---|
| A word that only the last lot has | 7.7, 12, 9.3 | 5.3, 4.1, 7.4 |
| On the page, from the last key to the result | 5.5, 4.5, 6.4 | 134, 136, 144 |
| A gateway's CPU for the HTTP requests that load the page | 1.8, 2.0, 2.0, for 84 KB | 2.3, 2.0, 2.4, for 92 KB |

So three things got worse: the first search, a small sale's search on the page, and the loading of a small sale's page, whose file grew by 8 KB. A page that opens from a link asks for `/v1/me` twice, and asking once
might win that back. It was not tried.

## What each step gained

These are single runs with 50,000 lots, with the whole cluster unprepared on three cores of a busy machine, so they are hints.

| | A rare word, ms | Searches a second from four clients | A bid's median beside them, ms |
|---|---|---|---|
| The old scan | 278 | 5 | 22.9 |
| Blocks of titles | 6.2 | 211 | 13.4 |
| And a filter of each block's trigrams | 3.5 | 1,068 | 4.2 |

I had guessed that `indexOf` would pass all the titles in under a millisecond. It took about 4, on prepared nodes too. So each block has 8,192 bits for its runs of three letters, and a
rare word reads only the blocks that may have it. Common words that share no title are the worst case, since every block has them.

## Choices

- **The lot that a number names comes first, in the ledger's answer,** so every page and program gets it from one request. Its cursor is `.`, which can be no lot's id. "#1" also matches titles, because of comics.
- **The page no longer searches by itself.** That costs a small sale a round trip and the 120 ms for which the page waits for the next key. In return there is one matcher, and a page reads 99 entries as it opens, not 200.
- **Descriptions are not searched.** They are ten to a hundred times as long as titles, which would need a stored index.

## What a separately run test found

A script made 240 random changes to three sales of 700 lots or more, on three real ledgers, and compared about 3,000 searches with the unfiltered list. The changes were edits, imports, deletions, renumberings, withdrawals and re-offers.
One sale was made by 0.4.0, and was also searched and edited before the format rose. Owners were killed as an import began, or frozen through edits and then given their shard back, and once every ledger was killed.
The index was never stale. Two other things were wrong:

| What happened | Cause | Fix |
|---|---|---|
| After lot 129 was offered again with its bids, "129" put it below other lots, and "lot 0129" found no open lot | The number named the void offering | A number leads to the latest offering that has kept it. Among open lots it leads to any re-offer, since a bidder with the printed catalogue knows only the old number |
| "mahogany" missed a title with a soft hyphen in that word, and "1/2" missed "½". So it went with a zero-width space, Hebrew and Arabic vowel marks, ð, ħ, ʻ and German quotes | Folding took out only Latin accents | Those are folded too. Taking out every combining mark would be shorter, but Thai and Indic vowels are such marks |

`FilterTest` has both, and a second run of the script, with other changes, then found nothing.

## Plurals and codes

"clocks" missed "clock", "1881S" missed "1881-S", and "no. 79" missed lot 79. Cutting the "s" off a typed word would find "clockwork" too, since parts of words match, so a singular must end a word.
That is up to two more passes over a block's titles, which count towards a request's work. Only regular English plurals are known.
The index drops a hyphen only between a letter and a figure: dropping all would find "2019" in "1920-1930".
