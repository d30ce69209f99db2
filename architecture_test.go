package shardroot_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/shardroot/shardroot/"

// A source is a package's files for every platform, but for its tests.
type source struct {
	layer   string
	rank    int // of the layer, from 1
	files   []*ast.File
	imports []string
}

var (
	layerList = regexp.MustCompile(`(?m)^Layers: (.*)\.$`)
	tableRow  = regexp.MustCompile("(?m)^\\| `([a-z0-9/]+)` \\| ([^|]*) \\|")
)

// packages returns the packages of this module by import path, each with its
// layer in ARCHITECTURE.md.
func packages(t *testing.T) map[string]*source {
	all := map[string]*source{}
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		if entry.IsDir() {
			if _, err := os.Stat(filepath.Join(path, "go.mod")); err == nil || slices.Contains([]string{".git", "js", "testdata"}, entry.Name()) {
				return fs.SkipDir
			}
		}
		if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		name := module + filepath.ToSlash(filepath.Dir(path))
		if all[name] == nil {
			all[name] = new(source)
		}
		all[name].files = append(all[name].files, file)
		for _, spec := range file.Imports {
			all[name].imports = append(all[name].imports, strings.Trim(spec.Path.Value, `"`))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	doc, err := os.ReadFile("ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	list := layerList.FindStringSubmatch(string(doc))
	if list == nil {
		t.Fatal("ARCHITECTURE.md does not list the layers")
	}
	layers := strings.Split(list[1], ", ")
	for _, row := range tableRow.FindAllStringSubmatch(string(doc), -1) {
		name, layer := row[1], row[2]
		p := all[module+name]
		if p == nil {
			p = all[module+"internal/"+name]
		}
		if p == nil || !slices.Contains(layers, layer) {
			t.Fatalf("ARCHITECTURE.md lists the package %s in the layer %s, but one of them does not exist", name, layer)
		}
		p.layer, p.rank = layer, 1+slices.Index(layers, layer)
	}
	return all
}

// reach returns everything that a package imports, itself or through others of this module.
func reach(all map[string]*source, name string) []string {
	found := map[string]bool{}
	for todo := []string{name}; len(todo) > 0; todo = todo[1:] {
		for _, imported := range all[todo[0]].imports {
			if !found[imported] && all[imported] != nil {
				todo = append(todo, imported)
			}
			found[imported] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}

func inLayer(t *testing.T, all map[string]*source, layer string) map[string]*source {
	some := maps.Clone(all)
	if maps.DeleteFunc(some, func(_ string, p *source) bool { return p.layer != layer }); len(some) == 0 {
		t.Fatalf("ARCHITECTURE.md has no layer called %s", layer)
	}
	return some
}

func TestImportsRunOneWay(t *testing.T) {
	all := packages(t)
	for name, p := range all {
		if p.rank == 0 {
			t.Errorf("%s is not in the table of ARCHITECTURE.md", name)
			continue
		}
		for _, imported := range p.imports {
			switch other := all[imported]; {
			case other == nil && strings.HasPrefix(imported, module):
				t.Errorf("%s imports %s, which is not part of the product", name, imported)
			case other != nil && other.rank > p.rank:
				t.Errorf("%s, of %s, imports %s, of %s", name, p.layer, imported, other.layer)
			}
		}
	}
}

// Without a line for it in go.mod, not even a test can import research/. A
// replace line would also break go install.
func TestTheModuleStandsAlone(t *testing.T) {
	text, err := os.ReadFile("go.mod")
	if err != nil {
		t.Fatal(err)
	}
	if found := regexp.MustCompile(`(?m)^replace|` + module + `\S*`).Find(text); found != nil {
		t.Errorf("go.mod has %q", found)
	}
}

func TestProofsNeedNoNetworkOrDisk(t *testing.T) {
	allowed := regexp.MustCompile(`^(` + module + `|github.com/consensys/gnark-crypto/|golang.org/x/(mod/sumdb|sys/cpu))`)
	forbidden := regexp.MustCompile(`\.|^(net|os|syscall|log|crypto/tls|io/fs|path/filepath)\b`)
	for name, p := range inLayer(t, packages(t), "Proofs") {
		for _, imported := range p.imports {
			if forbidden.MatchString(imported) && !allowed.MatchString(imported) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
	}
}

func TestTheClientBringsNoServer(t *testing.T) {
	all := packages(t)
	for _, imported := range reach(all, module+"client") {
		own := strings.HasPrefix(imported, module+"internal/client/")
		if p := all[imported]; p != nil && !own && p.layer != "Proofs" && p.layer != "Formats" || strings.Contains(imported, "pebble") {
			t.Errorf("the client depends on %s", imported)
		}
	}
}

// A seed could not replay a run if they did any of this.
func TestStateMachinesHaveNoGoroutineSocketOrClock(t *testing.T) {
	clock := regexp.MustCompile(`^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$`)
	for name, p := range inLayer(t, packages(t), "State machines") {
		for _, imported := range p.imports {
			// net/netip only parses and compares addresses.
			if first, _, _ := strings.Cut(imported, "/"); first == "net" && imported != "net/netip" || first == "os" {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for _, file := range p.files {
			for n := range ast.Preorder(file) {
				switch n := n.(type) {
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", name)
				case *ast.SelectorExpr:
					if x, ok := n.X.(*ast.Ident); ok && clock.MatchString(x.Name+"."+n.Sel.Name) {
						t.Errorf("%s calls time.%s", name, n.Sel.Name)
					}
				}
			}
		}
	}
}

// Each knows the other only by an interface of its own, so that they can be changed one at a time.
func TestNeitherHalfOfTheStoreImportsTheOther(t *testing.T) {
	const pages, versions = module + "internal/node/store/pages", module + "internal/node/store/versions"
	if all := packages(t); slices.Contains(reach(all, pages), versions) || slices.Contains(reach(all, versions), pages) {
		t.Error("one half of the store depends on the other")
	}
}
