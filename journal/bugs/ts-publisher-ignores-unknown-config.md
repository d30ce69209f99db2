# `Publisher.create` ignored unknown fields of its config, and so a misspelt witness policy
State: fixed
Kind: security
Found by: an independent tester of the web interfaces

It picked the fields that it knew, and `front` and `version` were not among them. `js/src/config.ts` now parses the whole file, and the publisher
reads and fetches its map through the one client that the config describes.

Tests: `js/test/outcomes.test.js`. The tester's script and its control now pass. Cost: a config with fields of an application's own is refused, as Go refuses it.
