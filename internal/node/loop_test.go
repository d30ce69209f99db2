package node

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// waits matches the calls that may wait for a disk, a peer or a lock that is held
// across either.
var waits = regexp.MustCompile(`\.([sS]tore\.\w+|Cuts|build|asides\.\w+|fs\.\w+|wal\.(Append|Rotate)|[kK]eys\.(Slice|Remove)|env\.(Call|Do|Parallel)|service\.Publish\w*)$`)

// inMemory matches those of the store that take only its locks on the lists of steps and of shards.
var inMemory = regexp.MustCompile(`\.store\.(StoredSeq|Has|HasSpareClues|Gaps|LargestPageBytes|EditEpoch|HasFailed|Stats|Asides|Lead|Ample|Expect|ClearShelf|SpareEditBytes)$`)

// parts are the packages whose code runs on the node's loop, and may use the store or the Env.
var parts = []string{
	".", "aids", "appeals", "complaints", "cores", "diskfault", "hearsay", "heat", "ids", "intake", "lagging",
	"peers", "pipeline", "readable", "recovery", "replication", "reshape", "schedule", "session", "shards", "space", "terms", "txn",
	"upkeep",
}

// foreign matches the calls that leave those packages, though one of them may have a function of the same name.
var foreign = regexp.MustCompile(`(^|\.)([sS]tore|reads|service|env|[pP]rover|wal|link|relay|record|Unreplayed|slices|maps|codec|replica)\.\w+$`)

// offLoop matches what wiring.go has that only jobs call, or only the start.
var offLoop = regexp.MustCompile(`^n\.(connect\w+|Answer|ids\.StoreSkipped|log\.EachBatch)$`)

// TestTheLoopCallsNothingThatCanWait follows every path of calls from the loop's
// entry points. It goes by names, within the parts.
func TestTheLoopCallsNothingThatCanWait(t *testing.T) {
	files := token.NewFileSet()
	bodies := map[string][]ast.Node{}
	var posted []ast.Node
	var wiring *ast.File
	var names []string
	for _, part := range parts {
		more, _ := filepath.Glob(part + "/*.go")
		if names = append(names, more...); len(more) == 0 {
			t.Fatalf("there is no package %s", part)
		}
	}
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		if name == "wiring.go" {
			wiring = file
		}
		for node := range ast.Preorder(file) {
			if f, ok := node.(*ast.FuncDecl); ok {
				name := f.Name.Name
				if f.Recv != nil && types.ExprString(f.Recv.List[0].Type) == "*Node" {
					name = "n." + name // No part can call these.
				}
				bodies[name] = append(bodies[name], f.Body)
			} else if call, ok := node.(*ast.CallExpr); ok && strings.HasSuffix(types.ExprString(call.Fun), "env.Post") {
				posted = append(posted, call.Args[0])
			}
		}
	}

	delete(bodies, "New") // Every part has one, and all are called before the loop runs.

	var follow func(name string)
	var visit func(ast.Node) bool
	follow = func(name string) {
		found := bodies[name]
		delete(bodies, name)
		for _, body := range found {
			ast.Inspect(body, visit)
		}
	}
	visit = func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.SelectorExpr:
			if x := types.ExprString(node.X); x == "n" || x == "h.n" {
				follow("n." + node.Sel.Name) // It may be a method that is passed on.
			}
		case *ast.CallExpr:
			callee := types.ExprString(node.Fun)
			if strings.HasSuffix(callee, "env.Go") || callee == "job" {
				ast.Inspect(node.Args[2], visit) // Only the job's end runs on the loop.
				return false
			}
			if waits.MatchString(callee) && !inMemory.MatchString(callee) {
				t.Errorf("%v: the loop can wait in %s", files.Position(node.Pos()), callee)
			}
			if name := callee[strings.LastIndex(callee, ".")+1:]; !foreign.MatchString(callee) {
				follow(name)
			}
		}
		return true
	}
	for _, name := range []string{"Receive", "PeerDown", "Tick", "TickDue", "pass", "onHearsay", "computed", "published"} {
		follow("n." + name)
	}
	for _, name := range []string{"Log", "Decide", "Readmit"} { // The replicas call these.
		follow(name)
	}
	// A part calls what it was wired to under a name of its own.
	for node := range ast.Preorder(wiring) {
		if method, ok := node.(*ast.SelectorExpr); ok && !offLoop.MatchString(types.ExprString(method)) {
			if x := types.ExprString(method.X); x == "n" {
				follow("n." + method.Sel.Name)
			} else if strings.HasPrefix(x, "n.") {
				follow(method.Sel.Name)
			}
		}
	}
	for _, f := range posted {
		ast.Inspect(f, visit)
	}
	for _, name := range []string{"n.advance", "admit", "n.onChecked", "Promise", "askFor", "dropShards", "finishRepair", "Based", "tended"} {
		if bodies[name] != nil {
			t.Errorf("the test did not get as far as %s", name)
		}
	}
}
