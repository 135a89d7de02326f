# Separators and quote marks changed ids and amounts, and swallowed rows

**Found by** a separately run test of imports.

**How it showed.** `Bidder;;` over `ann;;` registered `ann;;`. A title that opened a quote took in the rows up to the next inch mark. A
last row cut short was saved. `1,Vase,1,200` under four headings gave an opening of 1 and a reserve of 200.

**Cause.** A tie between separators went to the comma. The others are all valid CSV.

**Fix.** The tie goes to the separator that gives the header more cells. `TextShape` refuses a cell whose first and last lines have
just the separators that complete two rows, and an unended last row that alone is short. It refuses two cells that look like one amount
if the second starts with 0; or is under 100,000 where some rows are short; or is under 10,000 where every row has one.

**Cost.** A file of one row with an opening of 5 and a reserve of 100 must say `5.00`.

**Test.** `TwoReadingsTest.spareSeparatorsAreNoPartOfAnId`, `rowsLostToAQuoteMarkOrACutAreRefused` and
`anAmountThatMayHaveBeenSplitIsRefused`.

**Wrong turn, and what remains.** The first check for halves refused an opening of 5 before the title `500 €`. `100,200` stays two
cells, since it is the commonest opening and reserve; so does `1,200` among full rows that are plain. A file cut inside its last cell
cannot be told from a whole one.

Refusing `100,200` too where some rows are short was tried later, and undone: it refused the tests' own ordinary file with short rows,
at an opening of 100 and a reserve of 150. The two readings are the same bytes, and only one is valid CSV.
`TwoReadingsTest` has it as an expected failure.
