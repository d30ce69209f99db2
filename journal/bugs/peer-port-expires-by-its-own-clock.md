# A machine whose clock was years ahead refused its peers' valid certificates
State: fixed
Kind: broken promise
Found by: the authors, by reading
Test: `TestCertificatesExpireOnlyByTheRootsTimeToo`, `TestAProcessWhoseClockIsYearsAheadTakesUpItsCertificates`, `TestCertificatesRenewUnderLoad`

**How it showed.** Calls between processes failed with `certificate has expired` if the clock of either was past the end of the other's certificate. By default that took an error of 20 months or more.

**Cause.** The peer port went by the machine's clock. [The write port goes by the registry's time](wrong-clock-refuses-good-credentials.md), but between peers one root from far in the future
would then part all processes for good.

**Fix.** A certificate expires once both the machine's clock and the newest root are past its end. A sealer checks an operator's again after it has caught up.
A process has no root when it starts, so it does not judge its own certificate. It exits once that has ended by its clock and a sealer refuses it too. `renew` and `ready` load it the same way.

**Cost.** A process that has no root yet admits a peer whose certificate has expired, if its key is not revoked. An archive reads one root for each handshake.
A process whose certificate has really expired runs for five seconds before it says so. One whose clock is years ahead renews once a minute.
