# Text in other encodings is read as Windows-1252

**Found by** reading the code, and by a separately run test of imports.

**How it shows.** Mac Roman `Café` is saved as `CafŽ`. Cyrillic legacy files, and UTF-8 with one stray byte, are garbled likewise.
Amounts with a `£` are then mostly refused, but titles and names are saved.

**Cause.** Nearly any bytes are valid Windows-1252, and a file does not say its encoding.

**Why it stays.** No reader can tell: the bytes of the Czech `ča` in Windows-1250 are those of `èa` in Windows-1252, so any rule must
refuse both files or misread one. Requiring `--encoding` would refuse the file that Excel saves by default. The detectors that were
[measured](../reading-spreadsheets.md#encodings) misread more ordinary files than this rule does. Decoding is kept to one library
call, with no home-made detection around it.

**Since 0.5.0** the harm is confined. The summary says that the encoding was assumed, and the page shows a sample in seven likely ones. An id beyond ASCII is refused until
the encoding is given: a decline of `čapek` had landed on `èapek`, and he could bid.

**Tests.** `CatalogueTest.anEncodingThatWasAssumedIsNamed` and `anIdBeyondAsciiIsNotReadInAnAssumedEncoding`.
