package chaos

import "slices"

// minArchives lets one archive give another what its disk has lost.
const minArchives = 2

// archiveFaults are drawn only in a cluster that has archives. Those take part in partitions, storms and restarts too.
var archiveFaults = []fault{
	ofArchive("kill", (*runner).killOne, single|companion),
	ofArchive("pause", (*runner).pauseOne, single|companion),
	ofArchive("isolate", (*runner).isolate, single|companion),
	ofArchive("crash-loop", (*runner).crashLoop, single|companion),
	ofArchive("wipe", (*runner).wipe, single),
	ofArchive("restore", (*runner).restore, single),
	ofArchive("corrupt", (*runner).corruptArchive, single),
}

func ofArchive(name string, inject func(*runner, process) error, traits trait) fault {
	return fault{name + "-archive", func(r *runner) error { return inject(r, r.shuffled(r.cluster.Archives)[0]) }, traits}
}

// corruptArchive waits for the scrub that follows a start. Damage that nobody knows of would outlast the round.
func (r *runner) corruptArchive(p process) error {
	err := r.corrupt(p)
	r.sleep(maxHold)
	return err
}

// possibleFaults returns those that the cluster has the processes for.
func (o *Options) possibleFaults() []fault {
	if o.Cluster.Archives < minArchives {
		return slices.Clone(faults)
	}
	return slices.Concat(faults, archiveFaults)
}
