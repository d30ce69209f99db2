# A cache that revalidates served one old epoch as the latest, for as long as the key's value stayed the same
State: fixed
Kind: wrong answer
Found by: an independent tester of the HTTP API

**How it showed.** Behind nginx with `proxy_cache_revalidate on`, Apache's `mod_cache`, or a browser's own cache, a latest read was still of the first epoch after 20 s.

**Cause.** The `ETag` is the hash of the value, but the body also has the epoch, root and proof. A 304 renewed the old body for another second, for ever.

**Fix.** A reply that caches may keep briefly has no tag and is never a 304, whether the node answers it or passes it on (`exchange.renewable`).
`If-Match` still holds. A weak tag would still match, and a tag with the epoch in it could not serve as a write's `If-Match`. Replies that are
`no-store` or immutable keep their tag, since nothing old can be renewed with it.

**Test.** `TestAReplyThatCachesKeepBrieflyCannotBeRenewed`. It takes over two assertions of `TestForwardingReplacesRedirects`, which required the bug.
Behind a revalidating nginx the latest answer is now 2 s behind a node's, and the control passes.

**Cost.** A cache fetches the whole reply each second, where it might have had a 304. CHANGELOG.md says how to get the tag.
