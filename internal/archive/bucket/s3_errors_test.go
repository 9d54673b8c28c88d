package bucket_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

func openMockBucket(t *testing.T, handle http.HandlerFunc) bucket.Bucket {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	objects, err := bucket.Open("s3://claims?region=us-east-1&endpoint=" + server.URL)
	require.NoError(t, err)
	return objects
}

func writeS3Error(response http.ResponseWriter, statusCode int, code string) {
	response.WriteHeader(statusCode)
	fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

func TestAConcurrentRequestIsNoConflict(t *testing.T) {
	objects := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		writeS3Error(response, http.StatusConflict, "ConditionalRequestConflict")
	})
	err := objects.Put(t.Context(), "key", []byte("content"), bucket.Absent)
	require.Error(t, err)
	require.NotErrorIs(t, err, bucket.ErrConflict)
}

func TestOnlyADeniedDeletionLeavesVersionsWithoutAnError(t *testing.T) {
	for _, test := range []struct{ deniedAction, versioning, expected string }{
		{"s3:ListBucketVersions", "Enabled", "s3:ListBucketVersions"},
		{"s3:ListBucketVersions", "Suspended", "s3:ListBucketVersions"},
		{"s3:GetObjectVersion", "Enabled", "s3:GetObjectVersion"},
		{"s3:ListBucketVersions", "", ""},
		{"s3:DeleteObjectVersion", "Enabled", ""},
	} {
		objects := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
			action, body := "s3:GetObjectVersion", "{}"
			switch query := request.URL.Query(); {
			case query.Has("versioning"):
				action, body = "s3:GetBucketVersioning", "<VersioningConfiguration><Status>"+test.versioning+"</Status></VersioningConfiguration>"
			case query.Has("versions"):
				action, body = "s3:ListBucketVersions", "<ListVersionsResult><Version><Key>key</Key><VersionId>1</VersionId></Version></ListVersionsResult>"
			case request.Method == http.MethodDelete:
				action = "s3:DeleteObjectVersion"
			}
			if action == test.deniedAction {
				writeS3Error(response, http.StatusForbidden, "AccessDenied")
				return
			}
			response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
			fmt.Fprint(response, body)
		})
		err := objects.DeleteEarlierVersions(t.Context(), "key", 100, func(string, []byte) bool { return false })
		if test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
}

func TestAServerWithoutVersioningHasNoVersionsToDelete(t *testing.T) {
	objects := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		writeS3Error(response, http.StatusNotImplemented, "NotImplemented")
	})
	require.NoError(t, objects.DeleteEarlierVersions(t.Context(), "key", 100, func(string, []byte) bool { return false }))
}
