# In Node.js 20, the TypeScript client never saw a `not_held` reply to a POST
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

After status 421 `fetch` sends the request again. With `redirect: "error"`, Node.js 20 keeps no copy of the body, and fails. A `Blob` as the body did not help.
`redirect: "manual"` does, and follows no redirect either.

Test: "a referral in reply to a POST is followed" in `js/test/routing.test.js`. The tester's script and its control now pass. Cost: a redirect is now a `RefusedError`.
