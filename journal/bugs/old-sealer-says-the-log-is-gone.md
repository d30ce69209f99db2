# A sealer with an old disk sent the operator to a needless recovery
State: fixed
Kind: broken promise
Found by: a developer (a model), as the remainder of [the same bug with an empty disk](emptied-sealer-says-the-log-is-gone.md)
Test: `TestFounding`

**How it showed.** By reading, a sealer whose disk was old said only that it waited for "a sealer whose disk has the log", though another had that log and waited for something else. For those words the manual advised a recovery or a restore.

**Cause.** A founder knows only where its own log ends. Its words, and the manual, spoke for all sealers.

**Fix.** Wherever a founder lacks a log or a root, it says that the lack is its own, and to ask the other sealers with `ready`. The manual advises a recovery only if all say so.
Naming the sealer that has the log would need more in a stance, which is behind its sealer's log after a power cut.
