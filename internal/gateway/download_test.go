package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedDownloadDoesNotEndLikeAWholeOne(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writeResponse(writer, csvDownload{"claims", func(output io.Writer) error {
			_, _ = output.Write(bytes.Repeat([]byte("row\r\n"), 10_000))
			return errors.New("the next page has failed")
		}}, nil, 0)
	}))
	defer server.Close()
	response, err := http.Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
