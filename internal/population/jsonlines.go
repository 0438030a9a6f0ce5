package population

import (
	"bytes"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// jsonLines is an inventory with one JSON object on each line.
type jsonLines struct{}

func (jsonLines) start([]byte) (int, *fault.Error) { return 0, nil }

func (jsonLines) cut(block []byte) int { return bytes.LastIndexByte(block, '\n') + 1 }

func (jsonLines) rows(block []byte, to *batch) *fault.Error {
	var flow flowReader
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

func jsonRow(flow *flowReader, text string, line int, to *batch) *fault.Error {
	if !strings.HasPrefix(text, "{") || !strings.HasSuffix(text, "}") {
		return fault.BadInputf("the line is not one whole JSON object").
			WithFix(`write each resolver on one line, like {"id": "r1"}`)
	}
	object, err := flow.read(text)
	if err != nil {
		return err
	}
	var seen [columnCount]bool
	for i := range object.children {
		value := &object.children[i]
		column, err := columnFor(value.name)
		if err != nil {
			return err
		}
		blank := value.shape == null || value.shape == scalar && value.text == ""
		to.note(column, blank)
		switch {
		case column == columnIgnored || blank:
			continue
		case seen[column]:
			return fault.BadInputf("%s is given twice", input.Quote(value.name)).WithFix("remove one")
		}
		seen[column] = true
		if value.shape == scalar && !isNullName(column, value.text) {
			err = to.setText(column, value.text)
		} else {
			err = to.set(column, value)
		}
		if err != nil {
			return err
		}
	}
	return to.endRow(line)
}
