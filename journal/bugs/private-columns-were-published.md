# Private columns were published, and stayed so

**Found by** a separately run test of the pages.

**How it showed.** A remembered mapping of Notes to Description published a vendor's remark. A column that was mapped again as Metadata stayed public. So was "Origin (do not publish)".

**Cause.** The page applied old answers unseen. Attributes and metadata were merged apart. A heading's remark was ignored.

**Fix.** The page offers such an answer only beside an example, and says which fields are public. A column of metadata removes the attribute of its name. Such a heading is asked about.

**Cost.** One more press for a file with a column that is mapped to a public field. A closed lot still cannot change.

**Tests.** `OtherGoodsApiTest.aColumnThatIsMappedAsMetadataLeavesPublicView`, `OtherGoodsApiTest.aHeadingThatSaysItIsPrivateIsNotPublishedUnasked`, `e2e/other-goods.js`.
