package epochchain

import "github.com/lorvane/quorate/internal/protocol/wire"

const (
	// A page repeats up to maxOverlapCount epochs that its receiver has, so that both sides of a fork within them
	// can be compared. Every replica must derive the same overlap, so maxOverlapRecordBytes counts only the records.
	maxOverlapCount       = 16
	maxOverlapRecordBytes = 64 << 10
	// maxPageBytes bounds the certificates after the overlap. Each has at least 600 bytes.
	maxPageBytes = 256 << 10
	// maxUnpagedBytes and maxUnpagedCount are within what earlier releases accept in a HistoryReport.
	maxUnpagedBytes = 960 << 10
	maxUnpagedCount = 1024
)

// Page holds the JSON certificates of consecutive epochs. Its size does not depend on the length of the chain.
type Page struct {
	// Offset is the number of epochs before Certificates.
	Offset       uint32
	Certificates [][]byte
}

// GetLastEpoch returns the epoch that the last certificate begins.
func (p Page) GetLastEpoch() uint64 { return uint64(p.Offset) + uint64(len(p.Certificates)) }

// GetReportedPage returns the certificates of report.
func GetReportedPage(report *wire.HistoryReport) Page {
	return Page{report.GetEpochOffset(), report.GetEpochCertificates()}
}

// GetReportedEpoch returns the newest epoch of the sender of report.
func GetReportedEpoch(report *wire.HistoryReport) uint32 {
	return max(report.GetEpoch(), uint32(len(report.GetEpochCertificates())))
}

// SetReportedPage makes report show page and the newest epoch of c.
func (c *Chain) SetReportedPage(report *wire.HistoryReport, page Page) {
	report.Epoch, report.EpochOffset, report.EpochCertificates = c.GetEpoch(), &page.Offset, page.Certificates
}

// ListNextCertificates returns the JSON certificates of the first epochs after knownEpoch, and at least one if c has any.
func (c *Chain) ListNextCertificates(knownEpoch uint32) [][]byte {
	return limitCertificates(c.EncodedCertificates[min(knownEpoch, c.GetEpoch()):], maxPageBytes)
}

func limitCertificates(certificates [][]byte, maxBytes int) [][]byte {
	for index, encoded := range certificates {
		if maxBytes -= len(encoded); maxBytes < 0 && index > 0 || index == maxUnpagedCount {
			return certificates[:index:index]
		}
	}
	return certificates
}

// SelectPage returns ListNextCertificates with the overlap before them.
func (c *Chain) SelectPage(knownEpoch uint32) Page {
	knownEpoch = min(knownEpoch, c.GetEpoch())
	offset, recordBytes := knownEpoch, 0
	for ; offset > 0 && knownEpoch-offset < maxOverlapCount; offset-- {
		if recordBytes += len(c.Certificates[offset-1].Record); recordBytes > maxOverlapRecordBytes {
			break
		}
	}
	end := int(knownEpoch) + len(c.ListNextCertificates(knownEpoch))
	return Page{offset, c.EncodedCertificates[offset:end:end]}
}

// SelectNewestPage returns the page for a receiver whose epoch is unknown. It holds the whole of a short chain.
func (c *Chain) SelectNewestPage() Page { return c.SelectPage(c.GetEpoch()) }

// SelectReplyPage returns the page for the sender of report.
func (c *Chain) SelectReplyPage(report *wire.HistoryReport) Page {
	if report == nil || report.EpochOffset == nil {
		return Page{Certificates: limitCertificates(c.EncodedCertificates, maxUnpagedBytes)}
	}
	return c.SelectPage(report.Epoch)
}
