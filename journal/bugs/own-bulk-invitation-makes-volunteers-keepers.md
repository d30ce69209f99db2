# An invitation for many to one of the operator's racks made volunteers keepers again
State: fixed
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestAnOpenInvitationToAnOwnDomainLeavesItsKeeper`

**How it showed.** Three racks had admitted a volunteer. The operator then added a machine to one rack by `invite --machines 2 --domain RACK`. After the volunteer had left, the death of one machine stopped all roots.

**Cause.** [Volunteers of release 17d23150](departed-volunteer-stops-roots.md) are known by the domain of an open invitation, so all of that rack's nodes counted as volunteers. Two own domains were left, which is too few, and so every volunteer could be a keeper.

**Fix.** A domain counts so only while its open invitations have admitted more nodes than it has with the mark, or that have never run.

**Cost.** A new invitation to a domain no longer exposes the unmarked volunteers of an expired one. The upgrade step for those is the same.
