# Three small answers were wrong

**Found by** separately run tests, and by reading.

**How it showed.** A retention period's `in_force_from` left out the day of grace that follows a recovery. The status counted a house's profiles as a sale, and a vouch listed them as an unfinished one. A revocation's key got 200 again with `forget_bidders` added, which forgot nobody.

**Cause.** The first was worked out from the directory, and only shards know of their recoveries. The directory places profiles as it does a sale. The last compared the two requests without that flag.

**Fix.** A read of the periods asks the house's shards, and goes by the one that may delete first. From format 7 a shard's record counts its profiles apart. The key gets 422 `key_reused`.

**Cost.** Profiles that 0.7.0 placed still count as a sale.

**Tests.** `SaleLifeApiTest.aRecoveryRenewsAPeriodsDayOfGrace`, `HomesTest.aHousesProfilesAreNotCountedAsASale` and `RevocationIT.aKeyThatKeptRevokedBiddersCannotForgetThem`.
