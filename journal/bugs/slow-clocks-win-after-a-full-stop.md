# A minority of wrong clocks could misdate roots
State: fixed
Kind: wrong answer
Found by: an independent tester of sealers, the simulation, and reading the code

**How it showed.** In three ways.
- After a full stop of 20 s, four sealers of five started, two with clocks that went on from where they had stopped. Every root was dated 20 s ago.
- One clock was set right and another went wrong within 3 s, and a root was misdated. That was seed 5008429, which had been answered by easing the fault and the promise.
- With a sealer down, a leader whose clock crept away was followed for ever.

**Cause.** With a clock missing there are several candidates for the median, and `timeOfDay` took the one nearest to the last root plus the leader's own timer. That knows nothing of
an outage, and creeps along. And readings counted for 3 s, so one wrong clock could be counted twice.

**Fix** (`sealer/clock.go`, `sealer/jury.go`).
- Candidates within 2 s of each other are all good enough.
- Each sealer keeps a timer, set whenever the candidates are within 200 ms, and tells the others what it reads. If a majority's timers agree, they choose among the candidates. That covers a jump.
- Two slow clocks of four look like two fast ones, and a bad oscillator moves timer and clock alike. Then the sealers ask up to 15 nodes, one from each domain. A candidate wins if it would also
  win were the silent to vote against it. Nodes can choose only a time that some sealer has.
- Otherwise roots wait. Always waiting would have been simpler, but one dead sealer and one wrong clock would then stop every registry of three.
- When the agreed time steps away from the timer, all readings are dropped, and new ones must hold to the step for half a second.

If no node agrees with any candidate, most clocks are wrong, and the last root breaks the tie as before. A fault that hops between clocks in step with their being read, for the whole
half second, would still pass for a majority; no reading of remote clocks can exclude that.

**Tests.** `TestWrongClocksAfterAFullStop`, `TestAClockGoesWrongJustAfterAnotherIsSetRight`, `TestAClockCreepsAwayWhileASealerIsDown`. The simulation's `jumpClock` no longer waits 3 s. The seed itself takes another
course on today's code, and passes even without the fix, so the second test plays its case. In the rerun the roots had the true time.

**Cost.** Roots stop while a sealer is down and the clocks that are left are tied, as on three machines of which one is dead and one drifts. A step of most clocks delays one seal by half a second.
`CheckIn` has a new field, and nodes answer a `CheckInRequest`.
