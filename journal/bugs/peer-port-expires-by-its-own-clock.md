# A machine whose clock is years ahead refuses its peers' valid certificates
State: open
Kind: broken promise
Found by: the authors, by reading

**How it shows.** Calls between processes fail with `certificate has expired` if the clock of either is past the end of the other's certificate. By default that takes an error of 20 months or more.

**Cause.** `net/transport` and `pki.Credential.ClientConfig` go by the machine's clock. [The write port goes by the registry's time](wrong-clock-refuses-good-credentials.md), but between peers one root from far in the future
would then part all processes for good. Taking the earlier of the two times would avoid that. No fix has been tried.

**Test.** `TestPeersWhoseClocksAreYearsAheadConnect` is expected to fail. With a fix it must also give the transports the registry's time.
