# What a file leaves unsaid belongs to the goods

**Problem.** "A column that the file leaves out stays as it is" was kept for the lot's *number*. A catalogue that put a new lot first left each photograph, reserve, consignor and call on the next goods along.
In a separately run test a reserve of £900 passed to a £50 rug. The check for other goods existed, but ran only on fields for which the file had a cell.

## Options

| Option | Why not |
|---|---|
| Give each lot a hidden number, and key photographs and calls by it | Renumbering by hand already carries the entry and its cells, and only a draft can be renumbered, which has no calls or results. The trouble is files, and a spreadsheet has no column for that number. It would still have to be guessed from titles |
| Move things to the row that has the old title | An import is staged 200 rows at a time, so a move across a step cannot be seen from both ends. Looking through the whole sale would give a new "Chair" the reserve of any old "Chair". Two titles that were mixed up, and are swapped to correct that, would also swap their right photographs |
| Refuse every new title on a lot that has anything unsaid | Each corrected title would need `same_goods`, which holds for the whole file, and staff would tick it by habit |
| Let `edits=replace` clear the unsaid fields under any new title | A house that always sends it would lose its photographs to a corrected spelling |
| **Refuse unless the row is plainly of the same goods, and clear only where the file shows a move** | Chosen |

So goods have no stored number of their own, beyond the one that `MovedGoods` gives them. `OtherGoods` judges each row before it is merged.
It finds what would be left by merging the row and comparing, so a new field is covered without being named. To clear, it gives the row empty cells in all columns, and the ordinary weighing does the rest.

## What is plainly the same

The first rule took an unchanged title as proof, and also an unchanged description, or a new title that contained the old. Three separately run tests broke it in turn: by two lots of one title, by two that lay far apart in the file, and by [a title that only the sale had twice](bugs/namesake-took-a-pulled-lots-reserve.md). Each mend added a case.

| Option | Why not |
|---|---|
| Count the sale's shared titles too | It reads the whole sale in each step, and misses a new "Chair" that takes the only old one's number. That was 7 of the 13 wrong files among 400 random ones |
| Allow a changed letter, or a few changed words | "Mahogany" and "walnut" in one long description are a few words. Any threshold is the same guess |
| Doubt every change | Descriptions and attributes often come in a later file than titles |
| **Doubt a row that drops any word of the title, description, attributes or metadata** | Chosen |

The list of shared titles that gateways sent, the case for long files and the test for a correction have gone. The same doubt now guards edits by hand, for which a second guess had been made.

The cost is that a corrected word needs `same_goods` if the lot has an edit, or anything for which the file has no column. That was rejected at first, since staff may tick it by habit. But the refusal lists each row in doubt, and a file of over 200 rows already needed it for edits.
Of 319 tests of files in the gateway, five corrected a word in this way. They now expect the refusal, and then say `same_goods`.

## Photographs

The gateway needed no format. A match now gives the sale's revision, on which the files are then added. A name that another lot's upload already has shows that the folder is numbered in the old way, and no file of that number is matched.
Senders put the folder's name before each file's. An older gateway drops that, so the request did not have to change.

## Wrong guesses

- I expected the existing tests to pass, and seven failed. Six gave the numbers of a vase and a desk to other goods and let the seller and tax code stay behind, and the seventh gave three lots' attributes to coins. Their set-ups now clear those first, or say `same_goods`.
- The first version was silent where the title itself was in doubt, since the file was refused anyway. The browser test showed the result: staff chose "replace" for the title, and the reserve went with no word of it.

## Left

- A file that renumbers and clears loses the photographs' names, so sending the old folder again puts them on other goods. The plan shows each lot's title.
- A file of bids or calls that was written before a renumbering, and is first imported after it, has only numbers. Nothing can tell: the same bytes are right if they were written after the renumbering.
- A row that only adds words, as "Vase stand" does to "Vase", passes unless the same step shows a move. It cannot be told from a fuller entry.
