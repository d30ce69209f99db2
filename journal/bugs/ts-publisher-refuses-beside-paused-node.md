# While one node is paused, a busy Node.js publisher ends writes as `refused` without trying the new primary
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** One publisher put 500 records of 1 KB a second, and one node of five was paused. Its shards had new primaries within about a second.
Yet 170 to 200 writes ended `refused` as `unreachable`, 14 s after their calls. With the package from before d21f452 all were sealed, as they are at 100 a second.

**Cause.** The first handshake that times out makes `Uplink.leave` (`js/src/uplink.ts`) narrow the link. The requests on kept connections still count, so it is `full` until they time out after 12 s.
Writes that wait in the lane stay there, though the publisher has the new map by then, and some are then sent to the paused node, for 4 s more. `Lanes.request` (`js/src/lanes.ts`) hands back
the others only when such a narrow request has failed. They never left, so they have 10 s of patience, which the wait has used up, and `Publisher.persist` makes no second attempt.

**Fix.** A new map takes the waiting writes out of a lane whose node no longer leads their shard, as in Go. Waiting for a turn uses no patience. A backlog that is handed
back because its node has stopped is charged only the time of the request that showed it.

**Test.** "writes that wait for a paused node go to its successor" in `js/test/patience.test.js`, and the tester's script.

**Cost.** Each new map costs a pass over the waiting writes. A write that had already reached the paused node still waits 12 s.
