# After a strike, a hand in the room bid on by itself

**Found by** a separately run trial of the pages in a browser.

**How it showed.** The clerk typed 500 for 110, and took the next hand at the ask, 550. Striking the 500 made that hand a maximum of 550, which outbid the room and refused an override.

**Cause.** Every exact bid after a struck one became a maximum. That suits someone online, who chose the figure. A hand never offered 550: the clerk took "the next bid", and the slip supplied the figure.

**Fix.** From format 5, `RoomBids` brings a bid from the room or a telephone back as an exact one. If it was at the ask, it is at the new ask. If it was a jump, it is the least that still leads.
A bid of any source is changed only if the slip had raised the ask that it met.

The first design gave every hand the least that still leads. Against a commission bid of 2,000, a fictitious 1,300 would then still have run the book up to 1,400.
A hand under its own bidder's maximum was at first carried as a copy of that maximum, which would have outlived a second strike. It is now dropped.

**Cost.** A hand that led only through the slip may now be behind the book, and must bid again.

**Tests.** `RoomReplayTest`. `StrikeTest` had asserted that the hand defends itself, and now asserts that it does not. The twin in `TwinTest` follows the new rule.
