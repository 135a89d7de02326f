# A client generated from the OpenAPI document could not read a sale or import a file

**Found by** an earlier trial with a generated Java client.

**How it showed.** Reading `"increments": "saleroom"` failed, the import methods had no body, and a bid's 409 was not listed.

**Cause.** An alternative with a `const` and no type is dropped by the generator, as is a body with no schema.

**Fix.** Each has a type or schema, and the 409 is listed. With OpenAPI Generator 7.27, the default Java client now compiles,
takes a file, and reads both kinds of increments and a list of sales.

That generator's `native` Java library does not tell alternatives apart by their required members, so each listed sale matched both
of a `oneOf`, and the list could not be read. It is now an `anyOf`, which means the same, since no item can be both.

A separately run check against the gateway then found twelve bodies that were not marked as required, though a request without one gets 400. They now are.
It also found that a list of lots did not require `lot`, that a lot's `reserve` could not be null, that a bid's three conditions had no upper bound, and that health checks ignore unknown parameters.
The document now says all that, as checked against a gateway. The gateway takes null for other optional fields too. The document says so once, in words, since answers share some of those
schemas and must not have the nulls.

**Cost.** That library gives an unavailable sale as a `Sale` with only its id.

**Tests.** `OpenApiTest`.
