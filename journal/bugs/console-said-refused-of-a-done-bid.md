# The console logged "Refused" of a floor bid that stood

**Found by** a separately run test of the pages in Chromium.

**How it showed.** The answer to a floor bid was lost, and the token expired before the next attempt. The log said "Refused".

**Cause.** The client put its doubt only in the 401's words, and the log went by the status.

**Fix.** The problem carries `inDoubt`, and the log then says "No answer, so check the lot".

**Test.** "a bid whose answer was lost is not called refused when the token expires", in `clients/web/e2e/keys.js`.
