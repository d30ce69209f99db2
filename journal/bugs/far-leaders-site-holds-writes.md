# A write takes over 5 s when the leading sealer's site is cut off from two distant ones
State: open
Kind: broken promise
Found by: runs in three sites, 90, 150 and 220 ms apart
Test: `TestAWriteOutlastsTheLeadersDistantSiteWithinFiveSeconds`, in the simulation

**How it shows.** The target for the slowest write is 5 s. In the simulation it takes 4.5, 5.1 and 5.8 s when the remaining sites are 90, 150 and 220 ms apart.
Real processes took 6.1 to 6.5 s before [the grants came sooner](../failover.md#distant-sites), and have not been timed since. Nothing is lost or refused.

**Cause.** The write may be 2.3 to 2.5 s old at the cut. The election begins after 0.7 s, and about twelve round trips follow: three for it, three for the grant, two for the new batch, and four for its seal and notice.

**What is fixed.** A node whose notice was late could move to the very sealer that it had just been told was down, and send its complaints there for a second. It now tries that one last (`TestASealerThatIsCalledDownIsTriedLast`).
That costs nothing unless the word was false. These are the slowest writes at 220 ms, in the simulation:

| The cut comes so many ms after a notice | 100 | 500 | 900 | 1300 | 1500 | 1750 | 1900 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, in seconds | 4.8 | 5.7 | 6.4 | 5.8 | 6.0 | 5.8 | 5.2 |
| Now | 4.8 | 5.0 | 5.4 | 5.8 | 6.0 | 5.8 | 5.2 |

At 1750 ms the old leader's last seal is still in the log. It is applied 1.95 s after the cut, and voids the first grants, which name the cut before it. The next are applied after 2.8 s.

Saving those grants would not end it. A sweep in steps of 125 ms gave 4.7 to 6.1 s, and the worst was at 1500 ms, where the first grants count:

| After the cut, in seconds | 1.47 | 2.15 | 2.44 | 2.83 | 3.28 | 3.50 |
|---|---|---|---|---|---|---|
| Done | Elected | Grants applied | First batches attested | Seal proposed | Applied | Notified |

That write was 2.5 s old at the cut, so all this must take 2.5 s. Only 0.4 s of it is plain waiting, behind the new leader's regular seal and the pause between seals.

**With [a seal each second](../seal-schedule.md)** the same sweep gives 4.9 to 5.7 s. A write is now at most about 2 s old at the cut, but may wait up to a second for the next beat or offbeat.
In one trace the new leader could propose after 1.9 s, its grants reached the nodes after 2.6 to 3.0 s, and a notice took 0.7 s. Writes that the old leader had sealed needed only the grant, and still took 4.7 to 5.1 s.
So no schedule of seals can end this.

**What would end it.** Three more round trips must go too. Keepers that mark an entry while Raft commits it would save two. That changes R14, and would need its model first.

A later sweep gave 4.9 to 5.8 s. In its worst case a node had no peer whose home was alive, so it learned only after 2 s that its own was gone, and its complaint was needed for a grant. That is special to a registry of six nodes.
With it mended, the grants at 2.1 s would still leave the writes to the second seal, which is notified after 3.3 s. Moving on when a second sealer is called down changed no figure, and was left out.
