# A paused sealer commits an old `unpin`, and so ends a later pin
State: fixed
Kind: lost data
Found by: a model that tested the operator's tools

**How it showed.** A sealer was paused while it served an `unpin`, which then succeeded at another. The epoch was pinned again. When the sealer went on, the pin was gone.

**Cause.** Each sealer drew its own ID for the change, and nothing said how old a change may be. Retentions, drains, addresses, leases, invitations and closed prefixes went the same way.

**Fix.** The command first has a marker committed. Its change applies only if no other of the same subject has followed that. One ID for all retries would not have stopped a command that was interrupted, and a time limit would have left a gap.

**Cost.** One more visit and log entry for each such change; not measured. The rule is exact only in format 5 and with this release's command. Otherwise the sealer tests it just before it offers the change, or makes the marker itself.

**Test.** `TestALateChangeUndoesNoLaterOne`.

**Since then.** [Format 4 no longer runs](../one-format.md), so the fix holds in every registry.
