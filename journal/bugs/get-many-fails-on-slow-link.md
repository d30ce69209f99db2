# `GetMany` always failed on a slow link once its answers took over 10 s in all
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client

It had 32 requests under way, each hedged, and each had 10 s however steadily its bytes came. A deadline that every byte renews would let a liar trickle for ever.

Requests with large replies now take turns on the client's link (`client/downlink.go`). At first there is no limit. A request that runs out of time while its reply is arriving
narrows the link to an eighth, and is put again, with no hedge while bytes come. Quick replies widen it. A request that fails twice with the link to itself
fails the call, or in `GetMany` is cut into eighths. Proven pieces are kept. Ranges and watches go the same way.

Test: `TestGetManyFitsItsRequestsToASlowLink`. The tester's script and its control now pass.
Cost: such calls may outlast `ReadTimeout`, and the first 10 s on a slow link are wasted. One reply of half a MiB must still fit in it.

The TypeScript client had the same fault at lower speeds. Once a request has run out of time at every node while a reply was arriving, `getMany`, `range` and a watcher
go on with pieces of an eighth, one at a time, and keep what is proven (`js/src/parallel.ts`). Test: "a slow link costs time, not the call" in `js/test/cluster.test.js`.
