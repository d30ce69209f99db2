package wire

// A Repair says what is being done for a shard that lacks a healthy member, or why nothing is.
type Repair uint8

// The states of a repair. The first is also that of a shard which the planner has yet to see short.
const (
	RepairGrace      Repair = iota // a member has been down for no longer than a restart takes
	RepairRecovering               // a member is up, and is loading or mending its own copy
	RepairCopying                  // a learner is copying the shard
	RepairStandby                  // a learner has it, until the member returns or is given up
	RepairOutage                   // the member went down with many others
	RepairBandwidth                // the nodes are busy with other copies
	RepairNoNode                   // no node that is up has a failure domain that the shard lacks
	RepairNoSource                 // no holder is up
	RepairNoRoom                   // the nodes that could take the shard lack the disk or memory
	Repairs                        // how many there are
)

var repairNames = [Repairs]string{"grace", "recovering", "copying", "standby", "outage", "bandwidth", "no_node", "no_source", "no_room"}

func (r Repair) String() string {
	if r >= Repairs {
		return "unknown"
	}
	return repairNames[r]
}
