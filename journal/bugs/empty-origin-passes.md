# A write with an empty Origin header was sealed
State: fixed
Kind: broken promise
Found by: an independent tester of the HTTP API

**How it showed.** The write was sealed also when a second `Origin` named a site. No browser is known to send that.

**Cause and fix.** `publishers.admit` looked at the first value. It now looks at whether the header is there.

**Test.** `TestWhatWouldBeIgnoredIsRefused`.

**Cost.** None.
