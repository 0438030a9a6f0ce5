package schema

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// validate checks YAML the way an editor does: as the JSON that it stands for.
func validate(t *testing.T, schema, text []byte) error {
	t.Helper()
	var document any
	if err := yaml.Unmarshal(text, &document); err != nil {
		t.Fatal(err)
	}
	compiler := jsonschema.NewCompiler()
	if err := compiler.AddResource("schema.json",
		must.Have(jsonschema.UnmarshalJSON(bytes.NewReader(schema)))); err != nil {
		t.Fatal(err)
	}
	return compiler.MustCompile("schema.json").
		Validate(must.Have(jsonschema.UnmarshalJSON(bytes.NewReader(must.Have(json.Marshal(document))))))
}

func shipped(t *testing.T, name string) []string {
	t.Helper()
	paths := must.Have(filepath.Glob("../examples/*/" + name + "*.yaml"))
	if len(paths) == 0 {
		t.Fatalf("no example has a %s", name)
	}
	return append(paths, "../internal/cli/starter/"+name+".yaml")
}

func TestShippedPlansFitTheSchemaAsWrittenAndAsStored(t *testing.T) {
	for _, path := range append(shipped(t, "plan"), "../plan/testdata/every-field.yaml") {
		p := must.Have(plan.Read(path))
		for _, text := range [][]byte{must.Have(os.ReadFile(path)), must.Have(json.Marshal(p)), must.Have(p.YAML())} {
			if err := validate(t, Plan, text); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

func TestShippedPopulationsFitTheSchema(t *testing.T) {
	for _, path := range shipped(t, "population") {
		if err := validate(t, Population, must.Have(os.ReadFile(path))); err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestSchemaKnowsEveryFieldOfAGroup(t *testing.T) {
	for _, field := range population.Fields() {
		if err := validate(t, Population, []byte("groups: [{name: g, count: 1, "+field+": null}]")); err != nil {
			t.Errorf("add %s to population.schema.json: %v", field, err)
		}
	}
}

func TestSchemasCatchMistakes(t *testing.T) {
	for _, c := range []struct {
		schema             []byte
		file, right, wrong string
	}{
		{Plan, "plan", "revoke: [K1]", "revok: [K1]"},
		{Plan, "plan", "dnskey_ttl: 48h", "dnskey_ttl: 172800"},
		{Plan, "plan", "share: 34%", "share: 34"},
		{Population, "population", "users: 20", "user: 20"},
		{Population, "population", "value: lost", "value: wiped"},
		{Population, "population", "{software: bind, updates: automatic}", "{software: bind, users: 2}"},
	} {
		text := strings.Replace(string(must.Have(os.ReadFile("../examples/halvard/"+c.file+".yaml"))),
			c.right, c.wrong, 1)
		if validate(t, c.schema, []byte(text)) == nil {
			t.Errorf("the %s schema accepts %q", c.file, c.wrong)
		}
	}
}
