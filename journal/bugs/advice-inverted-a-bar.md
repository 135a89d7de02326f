# An import's advice turned a bar round

**Found by** a separately run test of imports.

**How it showed.** A list with yes and no under `Not Approved` or `Blocked`, and no Status, was refused with the advice to call that column Status. Done so, it approved the barred and declined the rest.

**Cause.** Every heading that resembles the status got one message.

**Fix.** The message asks for `approved` or `declined`. At first it did so only under headings known as bars, and a second test found `Block` and `Not Yet Approved`. The same files are refused as before.

**Failed attempt.** Treating such a column as any other bar let in one that held only no, which an existing test wants refused.

**Again.** A third test found that `Table` refused a heading such as `Blocked Status` first, with the old advice. Since 0.5.0 no message suggests a field, and a
column of yes and no [must be mapped to Approved or to Barred](../unknown-columns.md).

**Test.** `ColumnsTest.aYesUnderAnUnknownHeadingIsNeverTakenForApproval`.
