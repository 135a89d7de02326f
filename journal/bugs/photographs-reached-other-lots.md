# Photographs reached other lots

**Found by** two separately run tests.

**How it showed.** `day1/IMG_0001.png` and `day2/IMG_0001.png` each went to both their lots. A folder that was matched, or first sent, before a renumbering went to the goods that had taken the numbers.

**Cause.** Folders were dropped from names, and nothing tied an upload to its match or to earlier uploads.

**Fix.** The folder decides between listed files. Files are added on the match's revision, and a name that other goods have is not matched. See [other goods](../other-goods.md).

**Cost.** A catalogue that is imported during an upload stops the rest of it.

**Tests.** `PhotographsApiTest.oneNameInTwoFoldersIsTwoPhotographs`, `PhotographsApiTest.aFolderThatIsSentAgainAfterRenumberingReachesNoOtherGoods`, `PhotographsApiTest.aMatchFromBeforeARenumberingAddsNothing`.
