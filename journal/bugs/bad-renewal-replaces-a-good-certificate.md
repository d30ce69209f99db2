# A renewal that had expired, or was another process's, replaced a good certificate in the folder
State: fixed
Kind: security
Found by: a model that read the code
Test: `TestABadRenewalLeavesTheCertificate`

**How it showed.** A stand-in for a sealer answered a renewal with such a certificate, and `renew` saved it. A running process passes over that file, but finds nothing else at its next start,
and then needs the authority. It takes a sealer that lies, such as a retired one, since a sealer whose clock is out certifies nobody.

**Cause.** `operator.Renew` only loaded the answer. That never compared the holder, and has not judged expiry since [a process leaves that to its peers](peer-port-expires-by-its-own-clock.md).

**Fix.** The answer must pass `Credential.Renew`, which is the test that a running process applies to the file. It refuses an end that is both past and earlier than the old one, so a clock that is years ahead still renews.

The sealers' side was sound: `Desk.identify` renews no certificate that has expired.

**Cost.** None.
