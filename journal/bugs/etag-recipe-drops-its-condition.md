# The manual's compare-and-set with curl wrote without a condition if the read gave no ETag
State: fixed
Kind: lost data
Found by: a tester of the clients (a model)
Test: `TestHTTPReferenceRunsAsWritten`

**How it showed.** After a read that proved an absence or was refused, the recipe's `PUT` was sealed over a rival's acknowledged write.

**Cause.** curl leaves out a header whose value is empty, so the node saw a plain write and could not know better.

**Fix.** The recipe sends `none` in place of an empty tag, which nodes refuse. The test runs each such command again without a tag.

**Cost.** None. A script that copied the old recipe must be changed, as the changelog says.
