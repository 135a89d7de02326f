# What a bidder's screen may claim

**Problem.** A phone gets states from the stream, receipts over HTTP, notices, and lists of its own bids, in any
order and with gaps. It must never say "leading" or "won" wrongly, and lot states name no leader.

**Options for the standing.** Only the last was built.

| Option | Fault |
|---|---|
| Believe the last receipt or notice | A bid that led and was beaten between two writes gets no notice, and nor does one beaten during a reconnect |
| Take a state without a notice to mean "not leading" | It flickers between the two messages, and is wrong once the token has expired and notices stop |
| Ask the server after each new state | One read for each bidder and version, in the middle of a storm |
| **Work it out from the price** | |

Under the rules, a leader with a maximum M is overtaken exactly when the price passes M: a tie stays with them at M,
and any higher bid prices the lot above it. So `Board` keeps the newest thing it was told about the bidder, with its
version, and their highest bid; a newer state with a higher price means outbid. A test feeds it all 120 orders of five
old messages. The rule can err towards "outbid", when the bidder has raised their maximum from another device, so the page
reads their bids again whenever a lead ends, a notice comes, or it reconnects. That rule was later dropped: see bugs/standing-guessed-from-prices.md.

**Bids go over HTTP** although a stream is open. A request has its own time-out and its own choice of gateway, so a bid
does not wait the six seconds that it takes to call a silent socket dead. Each bid is one item in the device's storage,
written before it is sent. At first an unanswered bid was sent again at the next visit however late that was, because dropping it
would not make it unplaced. That was a false choice: see [waiting bids](waiting-bids.md).

**One tap, and a moving price.** A button that bids the ask can change under a finger. Disabling it after each change
would make it useless on a hot lot, and bidding the older amount would earn a refusal. A tap within 400 ms of a change
opens the confirmation instead, with the amount fixed. The 400 ms is a guess at reaction time, not a measurement.

**The clerk types ahead.** Each command names the version on the screen, so the second of two quick floor bids would be
refused as stale. The console lets a command follow on from the clerk's own unbroken run of commands, and from nothing
else. The first version allowed a run of only one, and the browser test's third quick bid was refused.

**What the browser showed.**
- Offline, the page showed a green "You are leading" under the warning banner. It now says "When last heard", in grey.
- The browser gives Iraqi dinars no decimal places and ISO 4217 gives three, so a limit typed for a new sale would have
  been a thousand times too small. The form now reads amounts with the places that the ledger answers with.
- "Next lot" skipped the first lot, because a live sale has a current lot before any is opened.
- On a phone, tables that scrolled sideways hid the Approve button and an invoice's totals. Rows now wrap as labelled values.

**The Amount box that dropped digits.** N, W, a reason, Enter, N, `500`, B recorded a bid of 100. My guess was that the focus had been lost
with the dialog. It had not: Chromium gave the box its focus back, but left the caret in a text node outside it, so typing went nowhere and
`focus()` did nothing. Every dialog now blurs and refocuses the box. An empty box means "the ask", so any lost figure is a wrong bid and
not an error, and there were three more ways to lose or gain one:

| Way | Now |
|---|---|
| The focus is on a button or the page, after a click | A figure moves it to Amount |
| Figures are typed between Enter and the dialog's answer, so 1500 becomes 500 | They go to Amount. After a Tab or Backspace there, the next command is refused |
| A command that fails on the page leaves its figures for the next to be added to | Every command empties the boxes |

Replaying commands that were typed ahead of a dialog was rejected: a hammer would name a version that the clerk had never seen.

**Void and Withdraw** named the version from when their dialog opened, so one bid refused them for good. Naming the newest version at each try
still fails on a lot that takes bids faster than a person presses. The first refusal shows the new price, and the second try names no version.

**"On show" is not "seen".** A notice was left out if its lot was in the panel and the panel's foot was below the top of the screen. That missed a
line below the fold, and the winner of a live lot, whose panel moves on in the frame that brings the close. News is now kept until it is dismissed or has
been in sight for 4 s, where sight is `elementFromPoint` at both edges of its line, which also covers dialogs and a panel that scrolls. The 4 s is a guess.

**A hidden tab.** In 0.1.0 the timer that pinged also judged silence, so a tab whose timers ran once a minute always found a minute of it. Since 0.2.0
silence counts only after an unanswered ping, and a test with such timers holds that. In Chromium, a tab hidden for 330 s, with its timers
60 s apart for the last four minutes, kept its first connection and was never seen to warn.

**No framework and no build step**, so that a JDK and Maven are all that Gavel needs. Elements are built by one function
that makes only text nodes from strings, the linter forbids `innerHTML`, and the policy allows no inline script. The cost is
that the page works out premium and tax a second time, in JavaScript, to show a total before the bid; both versions are
tested on the same examples.

**A button that cannot be pressed was drawn at half opacity**, which the contrast rules excuse. Once, an import ended in the middle of the browser
test's accessibility scan, which then judged the enabled button by the opacity that it had read earlier. Holding the page still would have cured the
test. Such buttons now have colours of their own instead, at 4.8 to 1, since the label often says why a bid is barred.

## On a phone

The lot on show stood above the list, so choosing a lot scrolled to the foot of its description, Back lost the place, and the search box was a screen or two down.

- A chosen lot now hides the list, and the search box and tabs stay at the top. A dialog for the lot was rejected, since it would cover the notices and the banner. Back returns to a card and not to
  an offset, because lots above it may have closed meanwhile.
- Notices were newest first, which hid the two of five that would close soonest. They now go by closing time, and a phone shows one. Two would cover the maximum's box at 390 by 720.
- A screenshot showed a search for "790" opening at lot 116. One card had survived from the search before, and the browser had scrolled to keep it still. Each search now gets new cards.
- The photographs' swiping and panning are the browser's own scrolling, with no gesture code. They were tried in Chromium's emulation of a phone, and on no real one.
- The page has a second copy of the saleroom ladder, to stop a maximum before it is confirmed. Asking the ledger would have put a round trip before every maximum.

## One rule for a tap

A slow double tap on Cancel, 450 to 750 ms apart, bought a lot: the second half landed on Bid after the 400 ms guard, and only earlier taps on Bid itself counted as a first half. Bid and Confirm each had their own timers.
Both now ask one `Offer`. A press takes it if it has stood still for 400 ms, and the page's last press, on anything, was not within a second and 48 px.

| Other way | Why not |
|---|---|
| Raise the 400 ms to a second | Most taps on a hot lot would need confirming |
| Count any press in the last second, wherever it fell | A quick, meant Confirm after "Set maximum" would be refused |

The 48 px is a guess at a finger, and was tried on no real phone. The console's rule is in [its own entry](bound-at-the-first-key.md).

## News without a record on the device

A sign-out erases what the device knew, and must, since that includes maximums. Notices of lost lots and lowered maximums came from comparing with that record, so they never came afterwards.
News is now worked out from the bidder's list, and the device keeps only what it has said. A lost lot needed nothing new: with no record it is news, as a win already was. The cost is that a new device tells of old losses.

A lowered maximum needed one stored number, `lowered_from`, in format 6. Reading it from the lot's history would walk up to 25,000 moves for each row of a list that leaders read every 3 s. A maximum that was lowered before the upgrade is shown at its new amount, with no notice.
No stream tells of a lowering, so a bidder who leads a lot that is not on show reads the list every 15 s. A lot has one leader, so that is at most one read for each lot in 15 s.

On a short phone the notices covered the Bid button. They now move to the top while they would. Keeping them there for good would hide the search box and the way back.
Stars that were pressed while signed out are offered and no longer adopted. Keeping them by tab would not do, since a sign-in link opens a new one.
