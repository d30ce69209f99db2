# With witnesses required, `export` went on with a folder whose root no witness had cosigned
State: fixed
Kind: broken promise
Found by: an independent tester of the guards

**How it showed.** It exited with 0 for a backup that `verify-export` rejected under the same config.

**Cause.** The manifest's root was checked only against the sealers' keys, and the parts were read under it as a bare root.

**Fix.** `Export.Resume` requires the witnesses of the manifest's root, and that the client, which checks witnesses and the log, has the same one for that epoch.
Fetching cosignatures for the folder would not do, since each part that is there already carries the root without them. The export's
`reader.json` now keeps the witnesses too, so a `restore` with it requires them.

**Test.** `TestExitCodesSayWhatWasDone`. The first case now exits with 5.

**Cost.** One more root is fetched.
