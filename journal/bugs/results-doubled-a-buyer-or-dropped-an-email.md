# Results doubled a respelt buyer, and dropped an email

**Found by** a separately run test.

**How it showed.** 00882 and 882 got an invoice each. A later file's email was thrown away if the buyer already had a name.

**Cause.** No other spelling was looked for, and details were saved only if both were blank.

**Fix.** A respelt buyer is the known one if the email or name agrees, and is otherwise refused. Each blank is filled by itself.

**Cost.** Up to 15 reads for a new buyer whose id is a number.

**Tests.** `CarelessFilesApiTest.aRespeltBuyerIsTheSameOrIsRefused`.
