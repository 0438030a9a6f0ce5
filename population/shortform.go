package population

import "strings"

// Short forms are lists and records written as plain words, for a spreadsheet's cells:
//
//	K1 K2                                a list of keys
//	K1 K2@2027-07-12                     learned keys, the second one pending
//	at 10d for 2h; every 7d for 10m      a list of schedules
//	none                                 an empty list

// expand returns a list that holds only n.
func (e *encoder) expand(n node) []node {
	e.spare = append(e.spare, n)
	return e.spare[len(e.spare)-1:]
}

func (e *encoder) shortList(n *node, k *kind) []node {
	if strings.EqualFold(n.text, "none") {
		return nil
	}
	separates := func(r rune) bool { return r == ';' || r == '\n' }
	if k.item == keys || k.item == learnedEntry {
		separates = func(r rune) bool { return r == ';' || r == ',' || r <= ' ' }
	}
	first := len(e.spare)
	for item := range strings.FieldsFuncSeq(n.text, separates) {
		e.add(n, "", item)
	}
	return e.spare[first:]
}

// shortRecord starts a field at each word that names one. Words before that belong to the first field.
func (e *encoder) shortRecord(n *node, k *kind) []node {
	first := len(e.spare)
	if k == learnedEntry {
		key, since, _ := strings.Cut(n.text, "@")
		e.add(n, "key", key)
		e.add(n, "pending_since", since)
		return e.spare[first:]
	}
	name, start, end := k.fields[0].name, 0, 0
	for word := range strings.SplitSeq(n.text, " ") {
		if next := strings.ToLower(strings.TrimSuffix(word, ":")); k.position(next) >= 0 {
			e.add(n, name, n.text[start:end])
			name, start = next, end+len(word)
		}
		end += len(word) + 1
	}
	e.add(n, name, n.text[start:])
	return e.spare[first:]
}

func (e *encoder) add(parent *node, name, text string) {
	if text = strings.Trim(text, " \t\r,"); text != "" {
		e.spare = append(e.spare, node{shape: scalar, name: name, text: text, line: parent.line})
	}
}
