# A sealer that a retired one has misled passes the false seats to sealers that have no leader
State: fixed
Kind: security
Found by: reading the code

**How it showed.** In the simulation a starting sealer was told that a stranger had another's seat, as a retired sealer can tell one that is back from its first folder. That other then restarted,
heard it from the first, and took itself for retired. By reading, real sealers would record such seats in their folders, and so seal nothing more.

**Cause.** Sealers believe each other about seats (`learnSeats` in `sealer/amend.go`), and a tenure proves nothing.

**Fix.** One package, `sealer/seating`, judges every word on the seats: from a sealer's own log, a relay, a visit, a notice or a neighbour's folder.
- A word is signed by the sealer that read it in its log, with the epoch of the last succession. Others pass it on with that signature, and never under their own.
- It is refused if its signer has retired, by the longest chain known. It replaces the recorded word if it extends it, seat by seat, or shows that that one's signer has retired.
- If it does only the latter, the recorded word was provably false. Only then does the process exit, once.

That replaced five special cases: the leader's power to overrule, the rule for other visitors, believing only a living leader, the leader's deafness to a misled sealer, and the two passes before a visit.
A misled sealer has no way left to [overrule others as their leader](woken-leader-ends-other-processes.md), and any present sealer corrects it, also while none leads. Seats in a notice used to be believed unsigned.

**Options.** Signatures of a majority would have to be gathered before the retiring sealer leaves, in the log, and folders of earlier releases have none. One present sealer that lies breaks the protocol anyway.
If each holder signed its own seat, nobody could tell a moved sealer's address before that sealer knew it. Ordering words by the length of their chain fails for a folder of an earlier release, which has new seats with the founding key.

**Since then.** From format 5 on, [one signature is not enough](../retired-keys.md).

**Test.** `TestAMisledSealerDoesNotMisleadOneThatStarts`, `TestAMisledSealerIsCorrectedAndNotBelieved`, `TestAnUnsignedWordChangesNoSeat`, and those of `sealer/seating`.

**Cost.** Protocol: `Introduction` and `Relay` change, and once a seat has changed each notice has about 70 bytes more. A node checks one signature for each change.
`process.json` keeps the word as `introduction`, in place of `newest_key`. A sealer whose folder has none signs the seats that it finds there.
