# A house with no sale was refused its home

**Found by** a separately run test of homes.

**How it showed.** A house tried a draft and deleted it, or sent a save that was refused. It listed no sale, and yet one region got `placed_elsewhere` for good.

**Cause.** The directory counted every id that it had ever placed.

**Fix.** A shard's owner already tells the directory which sales have finished. It now also says which were deleted before any lot closed, and those bind no home. Their ids can never be used again, so no sale can appear there later. A save that names a revision can make no sale, and is no longer given a place.

**Cost.** The directory hears a moment after the deletion. An id still binds if it was placed and its sender then gave up, as after a 503. Leaving that out would be unsafe, since a retry could yet make the sale there. Repeat the save, and delete the draft.

**Tests.** `HomesTest.aDeletedDraftBindsNoHomeThoughASaleBesideItDoes` and `SaleLifeApiTest.aSaveThatNamesARevisionOfNoSaleIsGivenNoPlace`. `HomesTest.anIdThatWasOnlyPlacedStillBindsItsHousesHome` shows what is left.
