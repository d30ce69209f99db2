# One retired sealer can give false seats to a process that returns from a folder of format 4
State: fixed
Kind: security
Found by: an independent tester of membership

**How it showed.** With a retired sealer's folder, a program sent such a node an introduction that ended with its own succession and named itself in every seat. The node saved that, and refused the present sealers from then on.

**Cause.** It came with [introductions](first-folder-after-sealers-replaced.md). `checkIntroduction` believes one signature from the end of any part of the chain, and the first introduction shuts out all later ones.
By reading, a retired sealer that is started again can do the same to a sealer's first folder by mistake, since sealers introduce themselves while none leads.

**Fix.** A first folder cannot tell such a visitor from a present sealer, so the mistake is made to heal (`gate.meet`).
- Each process keeps the longest chain that it has seen, in an introduction, a root or the log, as `newest_key` in `process.json`. A visitor must be one of that chain's last sealers.
- A leader whose chain is that long overrules any seat, whatever tenure it claims. That also undoes what a retired founder has said as a peer. The process records the seats and exits, since it may have been told other lies, and `serve` starts it again.
- Any other sealer adds only later tenures, and to a process that has heard of a change only with a longer chain. It may be behind, or misled itself.
- A folder that cannot be saved is tried again every five seconds. It used to wait for the next change of seats.

The first idea was that any longer chain replaces the seats. But a retired sealer can show a node the newest root, and so the whole chain.

The leader's power to overrule [ended honest processes](woken-leader-ends-other-processes.md), and [one rule for all words](misled-sealer-misleads-the-leaderless.md) has replaced the first three points.

**What was left.** From format 5 on, seats take [most sealers' signatures](../retired-keys.md), as `TestOnlyMostSealersChangeTheSeats` shows. Whoever has most of the keys of one past set of sealers can
fork the chain for a first folder, as for a client with the founding key.

A folder of format 4 still took one signature, and stayed misled until it heard a present sealer. That held in a finalized registry too, since the folder had yet to learn of that.
Sealers of bcc03b26 send only one signature, so a true word and a retired sealer's [have the same form](../look-alikes.md#a-retired-key-and-a-folder-of-format-4), and asking for more would shut out every machine that returns before the upgrade is finalized.

In 3a833e14 one signature changes a seat's key only if a succession has retired its holder (`known.usurped`). So the first sealer to retire after a folder was saved can take no seat, and the present ones are still admitted.
True seats that an earlier release recorded without their succession are refused too, until a sealer finds them in its log and signs them with it.

The liar could still change every address, and the key of a seat that was replaced before its own. If the folder rests on the word of one who retired before the liar, it can change any key, since that is how a lie is undone.

**The end of it.** [The program runs only format 6](../one-format.md), in which a word always needs most sealers. `usurped`, `lapsed` and the exit of a misled process are deleted.

An old folder may already rest on one signature, and that includes folders of format 5 which heard their seats before the upgrade was finalized. The plan was to discard such a word at the conversion.
But the word has overwritten the first seats in `process.json`, so nothing is there to go back to. Without it the false seats would count as the settings', which yield to less, and a sealer would sign them as its own.
So the word stays, and a node or an archive opens no data until most sealers have confirmed or replaced it (`awaitSeats`). It uses those seats only to ask. A sealer does not wait: it finds the seats in its log, and most sealers' word overrules its folder.

**Test.** `TestARetiredSealerGivesAFirstFolderNoSeats`, `TestMostSealersConfirmOrUndoAWordThatAnEarlierReleaseSaved`, `TestAPowerCutAndKillsInTheUpgradeLoseNothing` with real folders of bcc03b26, and `TestSeatsThatCouldNotBeSavedAreSavedLater`.

**Cost.** Protocol: a new field in `Introduction`. Each process writes `process.json` once more for each replacement. Nodes that wait for most sealers' word cannot be keepers meanwhile, so at that upgrade most sealers must have the change of seats in their own logs.
