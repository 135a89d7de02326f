# Good provider tokens were refused, and two subjects could be one

**Found by** a separately run test of the clients and connectors.

**How it showed.** One key on an unknown curve made every token get 503. The type `application/at+jwt` got 401. `"sub": null` signed in
as `null`, and two 21-digit subjects were rounded to the same id.

**Cause.** Nimbus parses a key set whole, and turns any subject into text.

**Fix.** Keys are parsed one by one, the long type names are accepted, and the subject is read from the payload: text, or an exact
64-bit number. An expired provider token now gets `token_expired`, as Gavel's own do.

**Cost.** A provider with longer numeric subjects must send them as text.

**Tests.** `TokensTest.aKeyThatCannotBeReadSpoilsNoOther`, `theLongNameOfATokensTypeIsAsGood` and `aSubjectIsExactOrRefused`.
