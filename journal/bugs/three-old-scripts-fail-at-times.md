# Three scripts of fixed bugs failed at times
State: fixed
Kind: broken promise
Found by: running the testers' scripts again on f68a0087

All three failed in a pass with nine at once on eight cores, beside the simulation. Two also failed later, with less beside them. None failed reliably.

| Script | What it saw | Failed on f68a0087 | On 6aca0959 |
|---|---|--:|--:|
| [Damage at a start](damage-at-start-raises-no-alert.md) | A node repaired four replicas, and raised no alert | 2 of 6 | 0 of 4 |
| [Grown pages](grown-pages-pass-memory.md) | 141 and 143 MiB resident, with a budget of 128. The script allows a tenth more | 2 of 6 | 0 of 4, with up to 133 MiB |
| [Room after deletes](deleted-room-never-freed.md) | One node had freed 29 MiB of 66 after 40 epochs, and the script asks for half. Writes were sealed | 1 of 2 | Not run |

The first has [since been fixed](damage-at-start-raises-no-alert.md). So has the third. The second is rarer now, and is open in its own file.
