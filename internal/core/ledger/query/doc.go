// Package query answers reads concurrently with execution. A Publisher builds an immutable View of each commit from what that commit has changed.
package query
