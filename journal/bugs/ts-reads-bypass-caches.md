# The TypeScript client told caches not to answer
State: fixed
Kind: broken promise
Found by: an independent tester of the web interfaces

`cache: "no-store"` makes `fetch` send `Cache-Control: no-cache`. A front's first attempt now has the default mode. The later ones, and all requests to nodes, keep
`no-store`, so a lie that the browser has kept is passed.

Test: "a front's caches may answer the first attempt, and no other" in `js/test/routing.test.js`. The tester's script and its control now pass. Cost: such a lie costs one attempt each time.
