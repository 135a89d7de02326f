# A class that was listed after the bid was ignored

**Found by** a separately run test.

**How it showed.** The premium rose, and Ada was put in a new class that paid no tax. She paid tax, and her settlement had no lines.

**Cause.** The class was looked up in the terms of her bid, which lacked it.

**Fix.** Older terms are given any present class that they lack, at a close and in an adjustment.

**Cost.** None seen.

**Tests.** `TwinTest`, which fails with this fix taken out.
