# `gavel up` saved the demo's next round over lots that staff had added

**Found by** a separately run test of the operator's tools.

**How it showed.** Staff added lot 6 to a demo sale of five. Once lot 5 had closed, `up` replaced it, with its reserve and consignor.

**Cause.** A round counted as free if its last number was.

**Fix.** Every number must be free. The save names the revision that was read first, so it cannot cross an edit either.

**Tests.** `EverydayCommandsIT`.
