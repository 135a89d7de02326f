# An archive passed its check without the photographs

**Found by** reading, when [photographs got their second copy](../keeping-photographs.md).

**How it showed.** A gateway with no `--archive` confirmed photographs that the archive never got, and only logged a warning. `gavel restore --check` passed without a remark.

**Cause.** A gateway did not know that the cluster had an archive, and the check read only shards.

**Fix.** The directory says whether it has one, and such a gateway then refuses to match or attach. It still serves what it has. The check reads all three sizes of every photograph that a lot names, and names the sales of any that is missing or is no whole JPEG.

**Why that has a status of its own.** It was only a remark at first, since staff can type the address of a photograph that never was, and one house could so fail the operator's check for good. But a scheduled check shows only its status, and so passed [an archive that had no photograph](photographs-lost-in-silence.md). It now exits with 3, which a monitor can tell from the 1 of an archive that cannot be restored.

**Cost.** The check reads every photograph. In a cluster with no archive, each attachment asks the directory once.

**Tests.** `PhotographsApiTest.aClusterWithAnArchiveConfirmsNoneThatTheGatewayCannotCopyThere` and `PhotographsIT`.
