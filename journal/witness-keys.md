# Which key a witness trusts

v0.1.0 gave each witness the keys of all sealers. A tlog-witness accepts a checkpoint with any one signature that it trusts, so one stolen or retired key
should be able to move it onto a fork. We tried it: an unmodified litewitness cosigned a false checkpoint that one sealer had signed. From then on it must refuse the true log, which
stops every client that requires it. Giving a witness only one sealer's key is no cure, since each checkpoint has only a majority's signatures, and the signers vary.

| Option | Why not |
|---|---|
| A threshold signature under one key | It needs a key generation among the sealers, again at each replacement, and two more rounds for each root |
| One aggregate key for each majority | Ten keys for five sealers, changed at every witness with each replacement, and the same rounds |
| **The relay signs what a majority has signed** | Chosen |

Neither of the first two was built. The relay already checked the majority and the log's consistency. Its key never changes with the sealers, and a witness's operator can run a relay with a key
of their own, which adds nobody to trust. That key can still stop a witness, but clients go on requiring the sealers' majority, so it forges nothing.

The sealers' signatures stay in the note, so witnesses of v0.1.0 keep working until their operators change the keys.

`init` still makes the first sealers' keys on one machine. The threat model says so, and how to replace them before the registry key is shipped.
