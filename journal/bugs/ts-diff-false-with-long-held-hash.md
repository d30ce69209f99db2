# TypeScript's `checkDiff` proved a key that does not exist, given a held value hash of over 32 bytes
State: fixed
Kind: wrong answer
Found by: an independent tester of the guards

A leaf hashes the value's hash, the key's length and the key, which has one reading only if the hash has 32 bytes. A longer one took in the start of the true key.
`Verifier.checkDiff` now copies the held records and checks both lengths. Go's hash is an array, and `CheckDiff` now bounds the key too.
See [the wider cause](check-range-text-bounds-accept-any-proof.md).

Test: "a held record has one reading" in `js/test/input.test.js`. The tester's script and its control now pass. Cost: one copy of the held list.
