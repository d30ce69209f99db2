# After one lost disk, the operator was sent to a needless recovery
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestFounding`

**How it showed.** A power cut took one disk of three, and sealing waited only for `--lost node-1`. But `ready` on the mended machine, and one `status` in three, said that it waited for "a sealer whose disk has the log". For those words the manual advises a recovery or a restore.

**Cause.** `Founder.findBase` said so whenever its own log lacked the base, whatever the other sealers had.

**Fix.** A sealer that has kept nothing names another that has, and says to run `ready` on that one's machine. If that lacks the base too, it says so itself.
A first version named only a sealer whose stance showed the base as kept. That failed on real processes, since after a power cut a stance is behind its sealer's log.

An old disk that is not empty [had the same bug](old-sealer-says-the-log-is-gone.md).
