# import --hex wrote what range --json had printed under other keys, and exited with 0
State: fixed
Kind: wrong answer
Found by: an independent tester of the commands' fixes

**How it showed.** With `--hex` on both commands, the text key `2024` was imported as the bytes 0x20 0x24, over another record. No release had it.

**Cause.** The fix that made `import` heed `--hex` applied it to JSON's `key` too, where the commands always print text.

**Fix.** That member has two readings under `--hex`, so the line is refused, and the message names both ways out. `key_hex`, a `--key-column` and tables are read as before.

**Test.** `TestHexKeysAreNotGuessedInJSON`. The original case now exits with 1 and writes no other key, and its control passes.

**Cost.** A script that gave `--hex` to both commands must drop it from `import`; CHANGELOG.md says so.
