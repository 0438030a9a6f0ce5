package display

import "strings"

// IsFormula reports whether a spreadsheet would run a cell.
func IsFormula(cell string) bool {
	cell = strings.TrimLeft(cell, " ")
	return cell != "" && strings.IndexByte("=+-@\t\r\n", cell[0]) >= 0
}
