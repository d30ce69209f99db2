# A revoked operator's invitations still worked, and could take most of the sealers' seats
State: fixed
Kind: security
Found by: an independent tester of the guards

**How it showed.** An operator made two invitations of 30 days, was revoked, and then replaced two of three sealers.

**Cause.** The ledger did not record who had made an invitation.

**Fix.** Each change names its operator, by key and by name. The ledger refuses a change whose operator is revoked by the time it is applied. A revocation ends that operator's
unused invitations, and those of earlier releases, whose maker is unknown. It also ends the operator's leave for publishers to write unsigned, which trusts every primary.
Its pins stay, since ending one destroys data, and so do the machines that have joined. The limit of 30 days is now the sealers' too.

**Test.** `TestRevokingAnOperatorEndsWhatItGranted`, of the ledger and of real processes. Both of the tester's joins are now refused.

**Cost.** Snapshots of the ledger have version 3. A publisher that the operator had let write unsigned is refused until another allows it.
