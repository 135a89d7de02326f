# The load tool swapped two answers

**Found by** a storm on starved cores, which was run to trace [another alarm](load-tool-read-refusals-late.md).

**How it showed.** A key that was sent again with another amount seemed to get the first bid's `too_low`, and not `key_reused`. If true, that breaks promise 1.

**Cause.** The record shows that Gavel was right. A copy of the first bid had been answered over HTTP while the original still waited on a stream. The other amount then went down that stream, and was refused at once as `overloaded`.
The tool matched answers by key alone, so it gave each bid the other's. The refusal had named its amount.

**Fix.** Both kinds of stream bidder match a 503 by key and amount.

**Test.** `MessagesTest`.
