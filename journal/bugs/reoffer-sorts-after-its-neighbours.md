# A re-offer lost its turn to a lot such as 1-A

**Found by** a separately run trial of the console, whose own order is mended apart from this.

**How it showed.** With lots 1, 1-A and 2, a correction makes lot 1 into 1-R, which sorts after 1-A. Before the sale had started, 1-A then became its current lot.

**Cause.** The first lot was chosen by id alone.

**Fix.** From format 5, a re-offer with the usual id takes its turn by the id of the first offering. Another suffix would only move the fault to other catalogues, and the books rely on this one.

**Cost.** Lists are still in the order of ids.

**Tests.** `FirstLotTest`.
