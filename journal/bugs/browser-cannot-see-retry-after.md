# A page did not pause for a front's 429
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAPageCanReadTheRepliesOfNginxItself`

**How it showed.** In Chromium, a front on another origin answered 429 for 10 s, and all of 20 reads failed with "Failed to fetch".

**Cause.** A browser hides a reply without `Access-Control-Allow-Origin` from the page, and hides `Retry-After` unless it is exposed. Nodes set both headers. The shipped front did not, and the manual asked for neither.

**Fix.** `deploy/nginx.conf` adds them to its own replies, and [the manual](../../docs/cdn.md) asks other fronts to. With them all 20 reads wait and succeed. A page cannot make up for a front that lacks them.
