# A lot's attributes were weighed as one cell, under their typed names

**Found by** two separately run tests.

**How it showed.** An unchanged file of artists undid an edit, once another file had changed a medium. `ARTIST` was saved beside `Artist`.

**Cause.** The whole list had one base, and names were compared exactly.

**Fix.** Each name is a cell, whatever its case and punctuation. A known heading gets its usual spelling.

**Cost.** About 15 bytes for each attribute of a lot that is edited or imported again.

**Tests.** `OtherGoodsApiTest.eachAttributeIsWeighedByItself`, `OtherGoodsApiTest.aHeadingIsOneAttributeHoweverItIsSpelt`.
