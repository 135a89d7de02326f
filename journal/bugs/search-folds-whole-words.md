# Search minded case in Greek and Turkish, and a word of sigmas deposed owners

**Found by** separately run tests of the rules, and of the cluster under stress.

**How it showed.** `ΧΡΥΣ` did not find `ΧΡΥΣΟ`, nor `iznik` `İznik`. Ten bidders named with 1,000 capital sigmas made one search by a
clerk depose the owner, and so did 60 such searches a second with no token.

**Cause.** `String.toLowerCase` looks for the end of the word at each sigma, which is quadratic: 130 ms for 1,000 characters.

**Fix.** `Filter` folds each code point alone, as `equalsIgnoreCase` does. A page also ends after 200,000 characters of text have been
searched, counted and not timed, so that it stays deterministic. Only queries use it, so no format is involved.

**Cost.** A search through very long titles takes more pages.

**Tests.** `FilterTest.letterCaseMattersInNoScript` and `aSearchThroughLongTitlesEndsItsPagesEarlyAndMissesNothing`.
