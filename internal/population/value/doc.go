// Package value says which values each field of a resolver takes, and stores them in a form that needs no plan:
//
//	text  --FlowReader, FromYAML-->  Node  --Encoder-->  bytes  --DecodeCell-->  Node
//
// The table of kinds in schema.go drives each of these steps, and the binding of the bytes to a plan.
package value
