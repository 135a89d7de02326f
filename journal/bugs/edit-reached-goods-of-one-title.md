# Edit entry saved on other goods of the same title

**Found by** a separately run test, in Chromium. 0.7.0 did not have it.

**How it showed.** An admin had a Chippendale "Chair" open. A colleague's file swapped it with a pine "Chair", and the admin's reserve and seller were saved on the pine one.

**Cause.** To stop the form sticking after any save of a colleague's, it had come to take the newest revision, and to compare only the title and the fields that were edited.

**Fix.** It also compares the description, attributes and metadata, by which the importer tells goods apart, and the opening, which may be all that a bare catalogue has.
Comparing every field would refuse a cataloguer whenever the photographer saved. An entry does not say whether a file or a person last changed it.

**Cost.** A colleague's change to one of those fields refuses the save, which must be typed again. Two lots that agree in all five still pass for each other.

**Test.** "an edit reaches no goods of the same title that have taken its lot's number", in `clients/web/e2e/other-goods.js`.
