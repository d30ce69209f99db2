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
var waits = regexp.MustCompile(`\.([sS]tore\.\w+|Cuts|build|asides\.\w+|fs\.\w+|wal\.(Append|Rotate)|[kK]eys\.(Slice|Remove)|env\.(Call|Parallel)|service\.Publish\w*)$`)

// inMemory matches those of the store that take only its locks on the lists of steps and of shards.
var inMemory = regexp.MustCompile(`\.store\.(StoredSeq|Has|HasSpareClues|Gaps|LargestPageBytes|StepEpoch|HasFailed|Stats|Asides|Lead|Ample|Hurry|Expect|ClearShelf|GainBytes)$`)

// ofRecovery matches the calls between a node, its recovery and its copies.
var ofRecovery = regexp.MustCompile(`^(n\.recovery|m\.host|[mc])\.\w+$`)

// TestTheLoopCallsNothingThatCanWait follows every path of calls from the loop's
// entry points. It goes by names, within this package and recovery.
func TestTheLoopCallsNothingThatCanWait(t *testing.T) {
	files := token.NewFileSet()
	bodies := map[string][]ast.Node{}
	var posted []ast.Node
	names, _ := filepath.Glob("*.go")
	more, _ := filepath.Glob("recovery/*.go")
	for _, name := range append(names, more...) {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if f, ok := node.(*ast.FuncDecl); ok {
				bodies[f.Name.Name] = append(bodies[f.Name.Name], f.Body)
			} else if call, ok := node.(*ast.CallExpr); ok && strings.HasSuffix(types.ExprString(call.Fun), "env.Post") {
				posted = append(posted, call.Args[0])
			}
		}
	}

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
			if types.ExprString(node.X) == "n" {
				follow(node.Sel.Name) // It may be a method that is passed on.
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
			if name := callee[strings.LastIndex(callee, ".")+1:]; !ast.IsExported(name) || ofRecovery.MatchString(callee) {
				follow(name)
			}
		}
		return true
	}
	for _, name := range []string{"Receive", "PeerDown", "Tick", "TickDue", "pass", "published", "finishTask", "keepsTerms", "storeFailed", "Log", "Decide", "Readmit"} {
		follow(name)
	}
	for _, f := range posted {
		ast.Inspect(f, visit)
	}
	for _, name := range []string{"advance", "finishRepair", "Based", "tended"} {
		if bodies[name] != nil {
			t.Errorf("the test did not get as far as %s", name)
		}
	}
}
