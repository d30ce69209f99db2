# `restore` ended a kept history without a word
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** The backup host's config predated `keep-history`. `restore` exited with 0, and the versions were then records that `delete --prefix` erased.

**Cause.** The guard compared `--from` with the config in the export, which was as old.

**Fix.** `restore` looks at the records themselves, before it writes any, and refuses one that is spelt as a version under no listed prefix. Storing the sealers' list in the export would not have covered earlier exports, or those made without sealers.
A publisher can write such a key, so `--no-other-history` lets the operator say that the config is complete.

**Test.** `TestHistory/restore`.

**Cost.** A registry that has such keys outside its kept prefixes needs that flag.
