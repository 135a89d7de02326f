# A dropped provider's ids fall to the house's first provider

**Found by** a separately run test of the fixes to tokens. **Still open; no fix has been tried, and it has no test.**

**How it shows.** A house drops a provider with `ids=club-`. Its first provider's user `club-1001` then reads the maximum of the club's 1001.

**Cause.** `ProviderIds` guards only the prefixes in the gateway's own options. Those that the directory remembers never reach it.
