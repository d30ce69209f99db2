# A node could make a client save receipts and watch states that never verify
State: fixed
Kind: broken promise
Found by: an independent tester of the guards

No signature covers a signed root's list of successions, and a client that already knew them took a root without. It could also spoil the signatures
inside a known one, and a relay could do both. `verify.CheckSignedRoot` and `readSignedRoot` now put the key's own successions in the list's place, so every
way in has it. A root that is padded so that they do not fit is refused.

Tests: `TestReceiptsVerifyUnderTheFoundingKeyWhateverSuccessionsANodeSends`, and the same in `js/test/latest.test.js`. The tester's script and its control now pass. Cost: none.
