package client

import (
	"context"
	"slices"
	"sync"
)

// partBytes is how much of the changed values a job gathers before it waits for them to be taken.
const partBytes = 2 << 20

// A conveyor runs jobs that find changes, and passes those on in the jobs' order. Only a few jobs run
// ahead of the one whose changes are being taken, which bounds the values in memory.
type conveyor struct {
	ctx     context.Context
	workers *sync.WaitGroup
	take    func([]Change) error
	begun   []*job
}

// A job holds what one of a conveyor's functions has found.
type job struct {
	ctx          context.Context
	changes      []Change      // that are not yet in a part
	changesBytes int           // of their values
	parts        chan []Change // closed when the job has ended
	err          error
}

// start runs work, once there is room for it.
func (c *conveyor) start(work func(*job) error) error {
	if err := c.drain(maxCompareRequests - 1); err != nil {
		return err
	}
	j := &job{ctx: c.ctx, parts: make(chan []Change)}
	c.begun = append(c.begun, j)
	c.workers.Go(func() {
		j.err = work(j)
		close(j.parts)
	})
	return nil
}

// drain passes on the changes of the oldest jobs, until so many are left.
func (c *conveyor) drain(left int) error {
	for ; len(c.begun) > left; c.begun = slices.Delete(c.begun, 0, 1) {
		j := c.begun[0]
		for part := range j.parts {
			if err := c.take(part); err != nil {
				return err
			}
		}
		if j.err == nil && len(j.changes) > 0 {
			j.err = c.take(j.changes)
		}
		if j.err != nil {
			return j.err
		}
	}
	return nil
}

// gather notes copies of proven changes. It waits while too many are untaken.
func (j *job) gather(changes []Change) error {
	j.changes = append(j.changes, changes...)
	for i := range changes {
		j.changesBytes += len(changes[i].Value)
	}
	if j.changesBytes < partBytes {
		return nil
	}
	select {
	case j.parts <- j.changes:
		j.changes, j.changesBytes = nil, 0
		return nil
	case <-j.ctx.Done():
		return j.ctx.Err()
	}
}
