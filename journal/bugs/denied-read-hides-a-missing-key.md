# A server that denies reads of missing keys took a backup that no command could read
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestADeniedReadIsSettledByAListing`

**How it showed.** With a mock that answers as Ceph does, `join` passed, and `verify-export` and `export` failed with "refuses a read of manifest".

**Cause.** Only `NoSuchKey` showed that an object was missing, and the trial of a bucket read no missing key.

**Fix.** After `AccessDenied`, a read lists its own key. If that listing is complete and lacks the key, the object is absent. The trial now reads a missing key too.
