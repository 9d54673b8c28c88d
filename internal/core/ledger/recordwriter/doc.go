// Package recordwriter appends records with the certified time, and derives the claim and policy rows from them.
package recordwriter
