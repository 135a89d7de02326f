# One table of routes, checked against one document

**Problem.** Over forty routes each need a role, a house, a body limit and a description, and a forgotten check on any one
leaks a reserve or a name.

**Chosen.** `Routes` is one table of method, path, least role and parameters, and the role is checked before a handler
runs. The house is checked in the ledger, where the sale is. Tests walk the table, so a new route is tried with no token,
each lesser role, a token for another sale and another house's admin without anyone remembering to.

The OpenAPI document is kept apart from the code. Generating it would make the two agree by construction and prove nothing.
Instead every answer that any API test gets, and every body that is taken, is validated against it with unknown members
forbidden, and its paths, roles and parameters must equal the table's. A run of 100,000 mangled requests found the two at odds: `"limit": null` was
taken as "no change", where its sender may well have meant "no limit". It is now refused.

**Slow work.** Large bodies, results over 8 KiB and exports go to two worker threads behind a queue of 256. A command's
result is the exception, and is always rendered on the lane: a full queue would otherwise answer "not recorded" for a
command that was.

**The export is not streamed.** It is gathered 1,000 lots at a time and sent whole, so a failure half way is a 503
and not a short file that looks complete. That costs memory, hence the ceiling of 128 MiB. Its amounts are in major units,
unlike the rest of the interface, because its reader is a spreadsheet. The byte order mark that Excel needs is optional,
because many CSV readers take it for part of the first heading.

**Measured** with curl against three ledgers on one 32-core machine whose load average was about 58, so these are rough.

| | Seconds, each run |
|---|---|
| 10,000 lots as JSON into an empty sale | 0.90 (the cluster's first), 0.35, 0.33 |
| Nine more such lists into one sale | 0.32 to 0.60 each |
| Exporting 10,000 lots | 0.87 (the first), 0.45, 0.46 |
| Exporting 100,000 lots | 1.75, 1.16, 1.50 |
| 10,000 lots with long descriptions, 33 MB | 2.65 |

The last is one log entry, since a list is taken whole or not at all. It comes close to the 3 s after which a gateway answers
`outcome_unknown`; sending it again is safe.
