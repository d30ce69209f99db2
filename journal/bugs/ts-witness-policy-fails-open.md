# The TypeScript client read `need: 0` as no witnesses, where Go reads it as all
State: fixed
Kind: security
Found by: an independent tester of the guards

One policy had three parsers: `Witnesses`, `Client.create` and `Publisher.create`. Now only `Witnesses` (`js/src/rootlog.ts`) reads it, by Go's rules: 0 or
nothing means all, and a need above the list, or relays without keys, is an error. So is a policy with no keys, unless it says `need: 0`.
Go had the same hole in `verify.CheckWitnesses`, where a need of 0 or less passed anything, and offline commands took relays without keys.

Tests: "a witness policy is enforced, or refused at the start" in `js/test/input.test.js`, `TestNoOptionIsDropped`. The tester's script and its control now pass.
Cost: a program that passed `need: 0` beside keys to mean none must leave the policy out.
