# A renewed credential was ignored if the bucket's name had a final slash
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAnArchiveTakesANewCredentialHoweverItsBucketIsSpelled`

**How it showed.** `set-bucket` was given a new credential and the same URL with a final slash. The archive kept the old credential, and its backup stopped when that expired.

**Cause.** It compared the URLs and the endpoints as text.

**Fix.** `Place.IsSameAs` leaves out final slashes, and the case of the endpoint.
