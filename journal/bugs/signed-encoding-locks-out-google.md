# A server that adds to Accept-Encoding refused every signature
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestTheEncodingIsAskedForButNotSigned`

**How it showed.** With a mock that does what Google's servers are reported to do, `join` failed with `SignatureDoesNotMatch`.

**Cause.** The library signs `Accept-Encoding: identity`.

**Fix.** The header is added after the signature. Google's own service has not been tried.
