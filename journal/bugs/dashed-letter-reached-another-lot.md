# `27-A.jpg` went to lot 27, though there was a lot 27A

**Found by** a separately run test, by reading.

**Cause.** A letter after any separator was taken only for a photograph's place in its lot.

**Fix.** After a dash, a dot or a space it may also be part of the lot's number. With both lots in the sale, the file is listed as unmatched, as `1-2.jpg` is. An underscore still means lot 27, since that is the manual's own form.

**Cost.** Such a file must be renamed.

**Test.** `PhotographsApiTest.aLetterAfterADashMayBeAnotherLots`.
