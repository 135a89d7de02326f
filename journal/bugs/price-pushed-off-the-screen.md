# A long title or price pushed the price or clock off the screen

**Found by** a separately run test of the bidder's page.

**How it showed.** In the room, a title of 220 characters hid both, and "KWD 12,000.500" lost its end. On a phone that price hid
the clock's seconds.

**Cause.** Nothing bounded the title's height or the price's width.

**Fix.** The room cuts a title at three lines, and sizes the price by its length. The phone's clock wraps below a long price.

**Cost.** The room may not show all of a title.

**Tests.** In the browser, "thousands of dinars".
