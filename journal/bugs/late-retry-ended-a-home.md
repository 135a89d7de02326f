# A late retry undid a change of home, and a profile's revision was used twice

**Found by** a separately run test of cells, which saw each once.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A retry of an old `PUT /v1/house/home` undid a later one, and its key took another body | The route ignored its key | The home's record keeps its last 100 keys, so they travel with it through copies and restores | `HomesTest.aLateRetryEndsNoHome` |
| After a recovery, one revision of a profile stood for two contents, so a stale `based_on` passed | It only counted saves | The next save goes to the epoch's range, like other counts | `ProfileRevisionTest` |

Both begin with format 7.

**Cost.** A home's record grows by a key and its regions for each change. A refusal is not recorded, so its retry is judged afresh.
