# The console dropped a typed figure, or joined it to another

**Found by** a separately run test of the staff pages. The last two cases came from reading the code for the same mistake.

**How it showed.** `V 80` re-offered a £100 lot at £80,100, and `80 V` at £100. `400 L` closed as if done and lowered nothing. `11 H`, with
the paddle in Amount, hammered to paddle 12. `500 Enter 600 B` bid £500,600, as did a click between the two figures.

**Cause.** Each command read the boxes that it cared for, and then both were emptied. The dialogs' boxes were filled in, with the caret at
the start.

**Fix.** Each command lists the figures that it takes, and `Boxes` refuses it if another was typed. L and V carry the amount into their
dialogs, whose box is selected on focus. A figure that may not be what was meant has the next command refused: one that was begun on
another lot, or before a refusal, or that was continued after the focus had left the boxes. Tab from Paddle goes back to Amount while
either holds a figure.

Emptying the boxes at such a moment was rejected: the rest of the figure would then stand alone, and 1,500 would become 500.

**Cost.** `250 H` is refused, even if £250 is the price.

**Tests.** `clients/web/e2e/keys.js`.
