package report

// Denials names a site that may lack the capacity for the denials that need TCP.
type Denials struct {
	Site string `json:"site"`
	// PerSecond is the most that there are. They share the Capacity with the queries for the key set.
	PerSecond int64 `json:"per_second"`
	Capacity  int64 `json:"capacity"`
}
