# A reader with a config from before keep-history listed versions as records
State: fixed
Kind: wrong answer
Found by: reading the manual, which stated it
Test: `TestStatesAndConfigsFromBeforeKeepHistoryHideNothing`, `TestHistory`, and `js/test/history.test.js`

**How it showed.** A range of four keys gave 604 records. A watch reported each version as a put, and a copy got them as records.

**Cause.** Only the config says which prefixes are kept.

**Fix.** A range or a watch that meets a record with the shape of a version, outside the config's prefixes, asks a node's status whether its prefix is kept. If so it fails, and says to get the new config.

| Option | Remarks |
|---|---|
| Sign the kept prefixes in the annex, and hide their versions | The reader would go on working. All sealers must sign the same bytes, so it needs a new format |
| Hide versions on a node's word | One node could then hide a record |
| Refuse every record of that shape | Any publisher could stop listings with one key |
| Refuse on a node's word | Chosen |

**Cost.** Such a reader now needs the new config to list a kept prefix. If a registry has an ordinary record of that shape, listing it takes a status, and a dishonest node can make that fail. A node that denies the history gets the old behaviour, in which each record is still proven. A random key of 32 bytes has the shape about once in two billion.
