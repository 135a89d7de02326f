# The receiver refused staff who sign in through an identity provider

**Found by** a separately run test of access and deployment.

**How it showed.** A viewer who could read invoices at a gateway got 401 for the books.

**Cause.** `gavel accounts` could not be told of providers.

**Fix.** It takes `--identity-provider`, as a gateway does.

**Cost.** None.

**Tests.** `ExposedNodesIT`.
