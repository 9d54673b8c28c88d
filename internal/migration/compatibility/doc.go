// Package compatibility holds only tests. They open the data and verify the documents that each
// released format version produced, from testdata/vN. Those files must never be regenerated once
// their version is released; a new version adds a directory with `go test -write-fixture vN`.
// The released code of rules versions 2 to 5 wrote testdata/rules-N, with scripted models.
// The private keys in the fixtures were generated for them and protect nothing.
package compatibility
