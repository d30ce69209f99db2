# `roll.sh` takes a replaced sealer's leftover folder for a sealer that is down
State: open
Kind: hang
Found by: a tester (a model)
Test: `TestAnUpdateOfTheChartIgnoresAReplacedSealer`, which is expected to fail

**How it shows.** A sealer was replaced, and its folder was not deleted as the manual asks. Too small a budget then stopped the nodes of two other pods.
After `helm rollback`, with all three sealers ready, the script replaced neither for the 70 s watched, and named no reason. It ended 17 s after the folder was deleted.

**Cause.** [It spares a pod's sealer while another is down](roll-deletes-a-needed-sealer.md), and takes any sealer's folder with a closed port for one.

**Why it is open.** No fix was built. The script needs to know who has the seats. The metric of sealers that are down would tell it, but may be old. The earlier bug stopped the roots, so its fix stays.
