# A crowd reads one catalogue

**Problem.** Each read of a sale or of its lots was a query to the owner and a rendering in the lane, though every bidder gets the same bytes.

| Option | Verdict |
|---|---|
| Keep the answer for a second | Rejected. An entry has its lot's price, which may not go back |
| A catalogue without prices, named by revision, that any cache may keep | Not built. It needs new routes and new pages |
| **All who ask a lane at once share the next query** (`CommonReads`) | Chosen. Nobody shares one that was sent before they asked. After four in a row they are 20 ms apart |

Staff share nothing. A 503 also goes to those who came meanwhile, who would otherwise wait for two deadlines.

`bench/neighbours catalogue` offers one lane 20,000 reads of 48 lots a second. It ran [with the other floods](backlogs-by-house.md#measured), straight after the registrations.

| | Reads a second | The busiest ledger's cores | Another house's receipt p99 at that gateway, ms |
|---|---|---|---|
| Before | 2,466, 2,036, 1,794 | 1.26, 1.26, 1.24 | 41, 109, 41 |
| After | 19,647, 19,966, 19,965 | 0.37, 0.39, 0.37 | 193, 220, 77 |

The lane is now the limit, hence the last column.

These answers have an `ETag`, so a cache can ask and be sent nothing. A shared cache may keep a page for 5 s, which is short because its policy lists the gateways that it may dial.
A page's file no longer has the comments that have lines to themselves. That took the bidder's scripts from 73 to 49 KB, compressed.
