# After a restore, clients reported bad signatures
State: fixed
Kind: wrong answer
Found by: reading the code

Only requests to a front named the registry, so a node of the restored one answered, and its root did not verify. Every request now names it, and the node refuses with `wrong_registry`.

Test: "a restored registry is another one" in `testdata/faults/cases.json`.
