# A purged value stayed in a front's cache for a year
State: fixed
Kind: security
Found by: reading the code
Test: `TestNamedEpochIsCacheable`

**Cause.** An answer at a named epoch never changes, so it had `max-age=31536000`. But `retain` can take its epoch away, and a cache that is asked often enough never drops the answer.

**Fix.** The age is five minutes, which is the proof window. One age serves for all such answers. Roots could be kept for longer, but a second policy would save one small request in five minutes.

**Cost.** A front fetches a popular old proof again every five minutes.
