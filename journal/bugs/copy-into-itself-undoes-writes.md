# `watch --into` the watched registry wrote old values over new ones
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** The command was given another config of the registry that it watched. Once it had fallen a few epochs behind, it wrote each of a key's old values again, without end.

**Cause.** Nothing compared the two registries.

**Fix.** The command exits with 2 if their keys have one fingerprint.

**Test.** `TestACopyPassesNoChangeThatWasRefused` begins with that mistake.

**Cost.** None.
