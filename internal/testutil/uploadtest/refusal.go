// Package uploadtest checks that an HTTP/1.1 server's refusal reaches a client that has a body to send.
package uploadtest

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// largeBodyBytes exceeds the socket buffers, so the upload completes only if the server reads it.
	largeBodyBytes = 24 << 20
	// connectionTimeout is below the gateway's 30 s timeouts, so a reply that waits for one fails.
	connectionTimeout = 20 * time.Second
)

// RequireRefusal sends the method, URL and header of request with several bodies that exceed maxBytes.
// Each must get a complete response with expectedStatus and a body that contains expectedText.
// maxBytes is 0 if the server refuses request whatever its body.
func RequireRefusal(t *testing.T, request *http.Request, maxBytes, expectedStatus int, expectedText string) {
	// Like Python's http.client, this client reads nothing until it has written the whole request.
	runCase := func(name, extraHeaders string, body []byte) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connection, err := net.Dial("tcp", request.URL.Host)
			require.NoError(t, err)
			defer connection.Close()
			require.NoError(t, connection.SetDeadline(time.Now().Add(connectionTimeout)))
			var header bytes.Buffer
			require.NoError(t, request.Header.Write(&header))
			_, err = fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: server\r\n%s%s\r\n\r\n", request.Method, request.URL.RequestURI(), &header, extraHeaders)
			require.NoError(t, err)
			_, err = connection.Write(body)
			require.NoError(t, err)

			reader := bufio.NewReader(connection)
			response, err := http.ReadResponse(reader, request)
			require.NoError(t, err)
			defer response.Body.Close()
			content, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, expectedStatus, response.StatusCode, "%s", content)
			require.Contains(t, string(content), expectedText)
			if response.Close {
				_, err = reader.ReadByte()
				require.ErrorIs(t, err, io.EOF, "the server must end the connection without a reset")
			}
		})
	}
	for _, bodyBytes := range []int{maxBytes + 1, largeBodyBytes} {
		body, lengthHeader := bytes.Repeat([]byte(" "), bodyBytes), fmt.Sprint("Content-Length: ", bodyBytes)
		runCase(fmt.Sprint(bodyBytes, " bytes"), lengthHeader, body)
		runCase(fmt.Sprint(bodyBytes, " bytes with Connection close"), lengthHeader+"\r\nConnection: close", body)
		runCase(fmt.Sprint(bodyBytes, " bytes chunked"), "Transfer-Encoding: chunked", encodeChunked(t, body))
		runCase(fmt.Sprint(bodyBytes, " bytes never sent"), lengthHeader, nil)
		runCase(fmt.Sprint(bodyBytes, " bytes with Expect 100-continue"), lengthHeader+"\r\nExpect: 100-continue", nil)
	}
}

func encodeChunked(t *testing.T, body []byte) []byte {
	var encoded bytes.Buffer
	writer := httputil.NewChunkedWriter(&encoded)
	_, err := writer.Write(body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return append(encoded.Bytes(), "\r\n"...)
}
