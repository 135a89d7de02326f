# Lists of sales counted a corrected lot twice

**Found by** a separately run test of the pages.

**How it showed.** After one bid was struck, a sale of 3 lots was listed with 4, on the house's public page and for staff.

**Cause.** `lots` counts ids, and a strike makes a new one. Only a sale's summary said how many are void.

**Fix.** A list's rows have `void_lots` if there are any, and the pages subtract it. `lots` keeps its meaning for programs. The figure is left out of commands' answers, whose stored bytes must not change.

**Test.** `SaleListApiTest.aListSaysHowManyOfASalesLotsAreVoid`.
