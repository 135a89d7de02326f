# An idle receiver never fetched providers' keys, so a withdrawn key worked once more

**Found by** a separately run test of access and limits.

**How it showed.** 335 s after a provider withdrew a key, a token newly signed with it read `/v1/balances`.

**Cause.** `Tokens.verify` starts a fetch that is due only after it has judged the token. A gateway also asks on a timer. The receiver did not.

**Fix.** The receiver looks every second for keys that are due. **Cost.** One fetch for each provider every 5 minutes.

**Test.** `AccountsCommandTest`.
