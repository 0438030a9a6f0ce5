// Package schema holds the JSON Schemas with which editors check and complete plans and populations.
//
// They describe the usual spellings. The readers in packages plan and population
// accept a few more, and have the last word.
package schema

import _ "embed"

// Plan is the schema of a plan file.
//
//go:embed plan.schema.json
var Plan []byte

// Population is the schema of a file of groups and profiles.
//
//go:embed population.schema.json
var Population []byte
