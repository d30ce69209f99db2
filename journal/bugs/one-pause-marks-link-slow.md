# After one pause of a node, a light Go client's refusals take twice as long
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownOnePauseOfANodeDoesNotMarkItsLinkAsSlow`

**How it shows.** A client sends five small writes a second. One node is paused for 8 s, comes back, and seals 20 more of them. Later two other nodes are killed. That client's put is refused after 34 s, and a new client's after 18 s, where the manual says 20 s.
With no fault, 1,000 writes of 2 kB take it 3 s, and a new client 1 s. That showed in 3 runs of 3, and not without the pause.

**Cause.** `lane.noteEnd` takes 7 s of silence with over 1 KiB unanswered for a slow link, and the mark outlives the stream. Only `stream.widen` lifts it, which needs 64 KiB under way at once.
On a marked stream, `term.leave` gives every attempt a deadline of two spans, even after `no_quorum`. That makes 10 s of patience, 16 s of deadline, and 10 s to close it.

**What would fix it.** The mark should need evidence of a slow link, such as bytes that the socket has yet to send, or lapse once small writes are answered quickly. The second costs a client on a link that is really slow 7 s for each burst. Neither was tried.
