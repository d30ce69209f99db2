# One bad bit kept the only archive from being ready
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** After a restart, `ready` said for minutes that the archive had yet to copy past epochs from the others. There were no others.

**Cause.** The filler also salvages the archive's own damaged volumes, and waits between tries of each epoch that fails. All of that counted as copying.

**Fix.** Only the epochs that another archive has hold readiness up.

**Test.** `TestAnOnlyArchiveIsReadyWhileItSalvagesItsOwnVolume`.

**Cost.** None is known.
