# Against sealers of an earlier release, `export` waits 30 s to pin nothing, and other commands end with `EOF`
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With this program and a registry of 4e21f80, `export`, `pin` and `invite` each tried for 30 s. In a short window, the export then got no parts. The other way round they already said why at once.

**Cause.** Those sealers hang up on a request that they cannot decode, which looks like a crash.

**Fix.** A visit's protocol has a second name in the TLS handshake. If a sealer knows only the first and hangs up, the request is refused at once, and the error speaks of releases.
`export` then warns and goes on unpinned. What such a sealer understands, like `members` and `renew`, works as before.

**Test.** `TestOnlyAnEarlierReleasesHangingUpIsARefusal`, and both ways with the real programs: at most 1 s for each command.

**Cost.** A sealer of an earlier release that dies in the middle of a request looks the same. The request is not repeated, and the error says that it may still take effect.
