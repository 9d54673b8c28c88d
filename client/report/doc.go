// Package report lists claims, sums payments and tokens, draws samples for review and estimates error rates.
//
// An Index derives all of that from consecutive certified records, which package client has verified. No node
// can therefore falsify or omit a row. Each query first reads the log to its certified end, so an Index that is
// behind returns an error and never a short list. Its directory holds nothing that the log lacks, apart from the
// families' answers to reviewed claims, and may be deleted while it is closed.
package report
