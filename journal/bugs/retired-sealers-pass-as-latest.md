# Retired sealers' keys could forge the latest root for a client that knew of their retirement
State: fixed
Kind: security
Found by: an independent tester of the guards

They signed a log of size 1 with the present time, and a client with no saved checkpoint took it. The least epoch of a latest read came only from roots seen.

Each client now has one definition of the latest (`client/floor.go`, `Follower.floor` and `checkLatest`), and only signatures feed it. The floor is the greatest of:

- the epoch of the last succession in the key. One less would not do, since the outgoing sealers sign that one;
- the end of the longest checkpoint seen, where Go took only the header's epoch. Go allows one less for 500 ms, as before;
- in Go, the last root that the caller was shown as a whole or gave: by `Root`, a watch, a saved watch, `ChangedSlots` or `Commitments`;
- the client's reads and confirmed writes.

Tests: `client/latest_test.go`, `js/test/latest.test.js`. The tester's script and its control now pass.
Cost: after `Root` or a watch step, a Go client's reads wait for a node that hears of that epoch late, where they took the epoch before.
