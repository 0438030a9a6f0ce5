package inventory

import (
	"bytes"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
)

// jsonLines is an inventory with one JSON object on each line.
type jsonLines struct{}

func (jsonLines) start([]byte) (int, *fault.Error) { return 0, nil }

func (jsonLines) cut(block []byte) int { return bytes.LastIndexByte(block, '\n') + 1 }

func (jsonLines) rows(block []byte, to *batch) *fault.Error {
	var flow value.FlowReader
	line := 0
	for text := range strings.Lines(string(block)) {
		line++
		if strings.TrimSpace(text) == "" {
			continue
		}
		if err := jsonRow(&flow, strings.TrimSpace(strings.TrimPrefix(text, byteOrderMark)), line, to); err != nil {
			return err.At("", line)
		}
	}
	return nil
}

func jsonRow(flow *value.FlowReader, text string, line int, to *batch) *fault.Error {
	if !strings.HasPrefix(text, "{") || !strings.HasSuffix(text, "}") {
		return fault.BadInputf("the line is not one whole JSON object").
			WithFix(`write each resolver on one line, like {"id": "r1"}`)
	}
	object, err := flow.Read(text)
	if err != nil {
		return err
	}
	var seen [columnCount]bool
	for i := range object.Children {
		written := &object.Children[i]
		column, err := columnFor(written.Name)
		if err != nil {
			return err
		}
		blank := written.Shape == value.Null || written.Shape == value.Scalar && written.Text == ""
		to.note(column, blank)
		switch {
		case column == columnIgnored || blank:
			continue
		case seen[column]:
			return fault.BadInputf("%s is given twice", input.Quote(written.Name)).WithFix("remove one")
		}
		seen[column] = true
		if written.Shape == value.Scalar && !isNullName(column, written.Text) {
			err = to.setText(column, written.Text)
		} else {
			err = to.set(column, written)
		}
		if err != nil {
			return err
		}
	}
	return to.endRow(line)
}
