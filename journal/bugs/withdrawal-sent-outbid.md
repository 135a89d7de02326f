# A leader was sent `outbid` when their lot was withdrawn or voided

**Found by** a separately written check of clients' records. The bug was never released.

**How it showed.** The room led with no paddle, and the hammer named one, whose stream was sent `leading`. Staff then withdrew the lot, and
the stream was sent `outbid`, though nobody had bid.

**Cause.** The [fix for Reopen](reopen-kept-the-paddle.md) took the paddle back at a withdrawal or void as well. Gateways work notices out from the
leader in the newest state, which then named nobody.

**Fix.** Those closes leave the paddle named, as they do any leader. The close frees its commitment, and the lot never joins its list of bids.

**Cost.** None.

**Test.** `NamedPaddleTest`.

**Rejected.** A gateway cannot mend this, since it may skip versions: a floor bid and then a withdrawal end in the same state, and there
`outbid` is true. After Reopen it is right too, as the room leads again.
