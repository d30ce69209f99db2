# A wrong map from its first seed stopped all of the Node.js publisher's writes
State: fixed
Kind: hang
Found by: an independent tester of the guards

The publisher dropped its map only after two kinds of refusal, not after a write's last attempt, and always fetched the next from the same seed.
Now any attempt that decides nothing drops the map, and its source goes to the back. Maps and roots are asked of the next seed after half a second (`Nodes.race`),
or the rotation would bring a paused seed to the front for a whole timeout. A handshake gets 4 s, which leaves a write time for the successor.

Tests: `js/test/routing.test.js`. The tester's script and its control now pass. Cost: while writes are refused, the map is fetched with each retry, at most three times a second.
