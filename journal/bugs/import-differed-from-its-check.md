# Import did something other than what Check had shown

**Found by** a separately run test of the staff pages.

**How it showed.** Check said that no money would change. A colleague raised a reserve, and Import put it back. Choosing another file during
a check got that file imported unchecked. A file that had been corrected on disk got "No answer came".

**Cause.** Import read the form and the file again, and named no prior state. A browser cannot read a file that was saved after it was
chosen.

**Fix.** Check copies the bytes and options, and reads [the revision](../revisions.md); Import sends exactly those. A check whose form
changed meanwhile is thrown away, and an unreadable file is asked for again.

**Cost.** The page holds a copy of the file. An edit to any listed lot between Check and Import needs another Check.

**Tests.** Two in `clients/web/e2e/crossings.js`.
