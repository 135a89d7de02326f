# Staff commands that changed nothing filled the disk

**Found by** reading, and then shown by a separately run test of the cluster under stress.

**How it showed.** 25,000 resumes of a running sale grew the state by 481 MB in 29 s.

**Cause.** Each answer is kept for good, and each held the sale's description.

**Fix.** In format 3 terms or an entry of over 512 bytes are kept once, under their digest, and put back for a copy of the command.

**Cost.** One more read for such a command.

**Tests.** `AnswersTest`.

**Left.** A command still leaves a few hundred bytes, and staff have no cap. One that stopped a clerk from pausing or hammering in mid-sale
would be worse, and an admin can fill a disk with lots anyway.
