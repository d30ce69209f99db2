# A Go client's `Get` returned an older value than its own watcher had just proven
State: fixed
Kind: wrong answer
Found by: an independent tester of the Go client

A watch read under roots that it named itself, and such reads raised no floor. A root that the caller is shown now raises the floor of every key. See [the definition of the latest](retired-sealers-pass-as-latest.md).

Test: `TestNoLatestReadIsOlderThanWhatTheCallerWasShownOrGave`. The tester's script and its control now pass.
