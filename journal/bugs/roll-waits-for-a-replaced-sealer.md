# `roll.sh` takes a replaced sealer's leftover folder for a sealer that is down
State: fixed
Kind: hang
Found by: a tester (a model)
Test: `TestAnUpdateOfTheChartSparesTheSeatsAndIgnoresAReplacedSealer`

**How it showed.** A sealer was replaced, and its folder was not deleted as the manual asks. Too small a budget then stopped the nodes of two other pods.
After `helm rollback`, with all three sealers ready, the script replaced neither for the 70 s watched, and named no reason. It ended 17 s after the folder was deleted.

**Cause.** [It spares a pod's sealer while another is down](roll-deletes-a-needed-sealer.md), and took any sealer's folder with a closed port for one.

**Fix.** The script counts seats, and no longer pods. A successor's folder has the name of the seat, as the leftover one does, so a seat is as fit as the best pod that has a folder for it.
That needs no list of the sealers, which could be old, and no new command in the pods, which run the earlier image. The script also prints which seats it waits for.

If the successor runs outside the chart's pods, the script cannot see it. It then names that seat, and goes on once the leftover folder is deleted.
