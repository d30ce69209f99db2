# `restore --witness KEY` loaded an export that no witness had cosigned
State: fixed
Kind: security
Found by: an independent tester of the manual

**Cause.** The flags reached only the client of the new registry, and the export was checked with the config of `--from` alone.

**Fix.** They replace that config's fields. They apply to the new registry as well only with `--witness-relay`, since that may have no witness yet.
[Other flags](flags-taken-and-ignored.md) were ignored too.

**Test.** `TestGuardsThatWereAskedForHold`. The first case now exits with 5, and writes nothing.

**Cost.** None.
