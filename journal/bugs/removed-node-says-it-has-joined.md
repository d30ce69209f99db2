# `join` in a removed node's folder says that it has joined
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAJoinWhoseReplyWasLostCanBeRepeated`

**How it showed.** After `remove`, the same `join --no-serve` printed "joined as node-4", and exited with 0. Without that flag, a node that had never run then waited for the opening key.

**Cause.** A repeated join only looked for the folder that its invitation had made.

**Fix.** It asks the sealers too, and refuses if one says that the process was removed, or if the folder shows a hand-over. Sealers that are away cost it up to 3 s.
