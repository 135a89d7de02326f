# A re-offer or a withdrawal erased a sealed bid that the clerk never saw

**Found by** a separately run test.

**How it showed.** The clerk read an empty book, Ada left 500, and a re-offer with `version` and `based_on` threw it away.

**Cause.** A held bid changes no version, and only a leader's raise was numbered.

**Fix.** A held bid is numbered as a raise is.

**Cost.** A program that sends `version` without `based_on` is refused on a lot that holds bids, and told to send it. Each held bid moves the sale's revision, so ending a sale on an older one is refused.

**Tests.** `TwinTest`, which fails with this fix taken out.
