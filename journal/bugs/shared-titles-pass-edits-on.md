# Lots that shared a title passed edits on, or lost them

**Found by** a separately run test of imports.

**How it showed.** A row put in above gave one chair the lowered reserve of another. And an unchanged neighbour with the old title counted as proof that goods had moved.

**Cause.** Goods were told apart by title alone.

**Fix.** Where rows share a title, a replaced description, condition or images also mean other goods. A row shows a move only if the sale has other goods under its number.

**Rejected.** Counting every new description as other goods, which would refuse ordinary corrections.

**Tests.** `FilesAndEditsApiTest`.
