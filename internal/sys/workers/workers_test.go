package workers

import (
	"sync"
	"testing"
)

func TestTasksThatWaitForEachOtherAllRun(*testing.T) {
	for range 3 {
		var started, ended sync.WaitGroup
		started.Add(10 * mostIdle)
		ended.Add(10 * mostIdle)
		for range 10 * mostIdle {
			Go(func() {
				started.Done()
				started.Wait()
				ended.Done()
			})
		}
		ended.Wait()
	}
}
