# The TypeScript client's tests now and then hung for good
State: fixed
Kind: hang
Found by: a run of CI

**How it showed.** `log.test.js` sat idle for 29 minutes between two tests, with no socket open. One run of CI in six did so.

**Cause.** Not the client. The tests' stand-in sealers and witnesses made keys with `generateKeyPairSync` and exported them as JWKs. A loop of just those
two calls stops Node.js 20.20 on a futex: within 4,000 turns in four runs of four with a small young heap. That points to the collector, which frees the job
that made the key while the export holds the key's lock. The hung process itself was not examined, but one that only waited for a promise would have exited.
The client's one such export, in `Signer`, is of a key that was just parsed, so no job shares it.

**Fix.** The tests export the key as DER, which ran 100,000 turns in four runs of four. `node --test` now ends a file after ten minutes, so a hang is a failure with a name.

**Test.** `js/test/keys.test.js`. With the old export it failed in three runs of five.

**Cost.** None to the product.
