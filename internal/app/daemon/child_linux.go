package daemon

import "syscall"

// dieWithParent leaves no orphan holding a port after its parent was killed.
func dieWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }
