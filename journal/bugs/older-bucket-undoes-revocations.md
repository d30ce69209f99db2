# A recovery from a bucket that has lost its newest objects undoes later revocations
State: open
Kind: security
Found by: a reviewer (a model), as the remainder of [an earlier fix](recovery-revives-revoked-publishers.md)
Test: `TestKnownARevocationOutlastsTheLossOfTheNewestObjects`

**How it shows.** A publisher is revoked, and `revoke` confirms that this is backed up. The bucket is then put back from an earlier copy, and the registry is recovered from it. The plan has no warning, and the revoked publisher's next write is sealed.
The plan does name the epoch up to which it has revocations. A deleted charter that is put in place of the newest, and is not yet overdue, has the same effect.

**Cause.** Such a bucket is exactly that of a registry which died at the earlier moment, and a recovery learns of revocations from nothing else.

**Why it is open, and no limit.** The bucket is not the recovery's only input. Neither of these was built:

| Option | Against |
|---|---|
| `revoke` keeps a record beside the config, and a recovery adds those | It covers only the operator who recovers, and only if that folder outlasts the loss. The copy that is kept offline is usually older than the bucket |
| A recovered registry takes no earlier credential until the operator confirms it | It is whole, but every publisher is locked out after every recovery, and the operator still has to remember whom not to confirm |
