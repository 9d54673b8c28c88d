package main

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
)

const (
	bundleSize       = 256
	generationPrefix = "committee-0/generation-0/"
)

// bucketReader reads the archive from its S3 server, with the keys in the environment.
type bucketReader struct {
	// url has the bucket and the prefix, and ends with a slash.
	url    string
	client *gatewayClient
}

// signRequest adds an AWS signature of version 4 to a request without a query or a body.
func signRequest(request *http.Request, now time.Time) {
	const signedHeaders, payloadHash = "host;x-amz-content-sha256;x-amz-date", "UNSIGNED-PAYLOAD"
	timestamp := now.UTC().Format("20060102T150405Z")
	scope := []string{timestamp[:8], "us-east-1", "s3", "aws4_request"}
	canonicalRequest := fmt.Appendf(nil, "%s\n%s\n\nhost:%s\nx-amz-content-sha256:%s\nx-amz-date:%s\n\n%s\n%s",
		request.Method, request.URL.EscapedPath(), request.URL.Host, payloadHash, timestamp, signedHeaders, payloadHash)
	signature := []byte("AWS4" + os.Getenv("AWS_SECRET_ACCESS_KEY"))
	for _, message := range append(scope, fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, strings.Join(scope, "/"), hashParts(canonicalRequest))) {
		mac := hmac.New(sha256.New, signature)
		mac.Write([]byte(message))
		signature = mac.Sum(nil)
	}
	request.Header.Set("X-Amz-Date", timestamp)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x",
		os.Getenv("AWS_ACCESS_KEY_ID"), strings.Join(scope, "/"), signedHeaders, signature))
}

func (b *bucketReader) fetchObject(ctx context.Context, key string) (status int, content []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.url+key, nil)
	if err != nil {
		return 0, nil, err
	}
	signRequest(request, time.Now())
	response, err := b.client.httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}

// recordObject reads the object at request.Path, and appends it to the recording as a base64 string.
func (b *bucketReader) recordObject(ctx context.Context, request operation) []byte {
	request.Version, request.Start = recordingVersion, b.client.readClock()
	status, content, err := b.fetchObject(ctx, request.Path)
	if err == nil {
		request.Status = status
		request.Body, err = json.Marshal(content)
	}
	if err != nil {
		request.Error = err.Error()
	}
	request.End = b.client.readClock()
	b.client.operations <- &request
	return content
}

// recordCheckpoint returns the size of the archived log.
func (b *bucketReader) recordCheckpoint(ctx context.Context, isFinal bool) (treeSize int) {
	var origin string
	note := b.recordObject(ctx, operation{Kind: kindArchivedCheckpoint, Path: generationPrefix + "checkpoint", IsFinal: isFinal})
	_, _ = fmt.Sscanf(string(note), "%s\n%d", &origin, &treeSize) // The checker reports a malformed checkpoint.
	return treeSize
}

// formatTileNumber returns the C2SP path elements of number.
func formatTileNumber(number int) string {
	path := fmt.Sprintf("%03d", number%1000)
	for ; number >= 1000; number /= 1000 {
		path = fmt.Sprintf("x%03d/%s", number/1000%1000, path)
	}
	return path
}

// recordLog reads every archived record, and the evidence index of each bundle.
func (b *bucketReader) recordLog(ctx context.Context) {
	treeSize := b.recordCheckpoint(ctx, true)
	for firstIndex := 0; firstIndex < treeSize; firstIndex += bundleSize {
		number := formatTileNumber(firstIndex / bundleSize)
		path := generationPrefix + "tile/entries/" + number
		if width := treeSize - firstIndex; width < bundleSize {
			path += fmt.Sprint(".p/", width)
		}
		b.recordObject(ctx, operation{Kind: kindArchivedBundle, Path: path, FirstIndex: firstIndex})
		b.recordObject(ctx, operation{Kind: kindArchivedIndex, Path: "committee-0/evidence/" + number + ".json", FirstIndex: firstIndex})
	}
}

// splitBundle returns the records of a bundle.
func splitBundle(content []byte) (records [][]byte, err error) {
	for len(content) >= 2 {
		start, length := 2, int(binary.BigEndian.Uint16(content))
		if length == 1<<16-1 && len(content) >= 6 {
			start, length = 6, int(binary.BigEndian.Uint32(content[2:]))
		}
		if start+length > len(content) {
			break
		}
		records, content = append(records, content[start:start+length]), content[start+length:]
	}
	if len(content) > 0 {
		return nil, errors.New("the bundle ends inside a record")
	}
	return records, nil
}
