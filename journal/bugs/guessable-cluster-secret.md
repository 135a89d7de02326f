# A hand-made cluster secret could be guessed offline

**Found by** reading, when [links](../link-security.md) were designed.

**How it showed.** A secrets file with `cluster=halloran1` was taken. Anyone who connects to a ledger is sent an HMAC under it.

**Cause.** Only `token` secrets had a least length.

**Fix.** The first `cluster` secret, which signs, needs 32 characters. Later ones may be short, so that a short one can be replaced.

The first idea was to have the listener prove itself only after the dialer. That hides nothing: the cluster's certificate authority is derived from
the same secret, and every TLS client sees its signature. A password-authenticated exchange would fall to the same signature.

**Cost.** A cluster with a short secret must replace it before the upgrade. Length is not randomness: a long phrase still passes, and nothing can tell.

**Test.** `SecretsTest`.
