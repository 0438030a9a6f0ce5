clearTA('.')
{{range .Anchors}}{{with ds .}}addTA('.', '{{.KeyTag}} {{.Algorithm}} 2 {{.Digest}}'){{end}}
{{end -}}
