package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// A request may take requestTimeout, plus the transfer time of its largest allowed body at minBytesPerSecond.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 1 << 20
	maxAttemptCount   = 3
)

// s3Bucket uses ETags as versions. The server must support If-Match and If-None-Match on PUT.
type s3Bucket struct {
	client       *minio.Core
	name, prefix string
}

func openS3(location *url.URL) (Bucket, error) {
	parameters, err := url.ParseQuery(location.RawQuery)
	if err != nil || location.Host == "" {
		return nil, fmt.Errorf("archive URL %q is not s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]", location)
	}
	for name := range parameters {
		if name != "endpoint" && name != "region" || parameters.Get(name) == "" {
			return nil, fmt.Errorf("parameter %q of the archive URL is empty or unknown; the parameters are endpoint and region", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(parameters.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the endpoint of the archive URL must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	accessKey, secretKey := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if accessKey == "" || secretKey == "" {
		return nil, errors.New("an s3:// archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(accessKey, secretKey, os.Getenv("AWS_SESSION_TOKEN")),
		Secure:     endpoint.Scheme == "https",
		Region:     cmp.Or(parameters.Get("region"), "us-east-1"),
		MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", endpoint, err)
	}
	return &s3Bucket{client: client, name: location.Host, prefix: strings.Trim(location.Path, "/")}, nil
}

// startRequest applies the timeout. The caller defers finish, which translates the error.
func startRequest(ctx context.Context, key string, byteCount int64) (_ context.Context, finish func(*error)) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(byteCount/minBytesPerSecond)*time.Second)
	return ctx, func(err *error) {
		cancel()
		switch minio.ToErrorResponse(*err).Code {
		case minio.NoSuchKey:
			*err = ErrNotFound
		case minio.PreconditionFailed, "ConditionalRequestConflict":
			*err = ErrConflict
		}
		annotateError(key, err)
	}
}

func (b *s3Bucket) Get(ctx context.Context, key string, maxBytes int64) ([]byte, Version, error) {
	return b.getObject(ctx, key, maxBytes, minio.GetObjectOptions{})
}

func (b *s3Bucket) getObject(ctx context.Context, key string, maxBytes int64, options minio.GetObjectOptions) (_ []byte, _ Version, err error) {
	ctx, finish := startRequest(ctx, key, maxBytes)
	defer finish(&err)
	body, info, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, key), options)
	if err != nil {
		return nil, Absent, err
	}
	defer body.Close()
	content, err := readContent(body, info.Size, maxBytes)
	return content, Version(info.ETag), err
}

func (b *s3Bucket) HasObject(ctx context.Context, key string) (_ bool, err error) {
	ctx, finish := startRequest(ctx, key, 0)
	defer finish(&err)
	_, err = b.client.StatObject(ctx, b.name, path.Join(b.prefix, key), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return false, nil
	}
	return err == nil, err
}

func (b *s3Bucket) List(ctx context.Context, directory, startAfter string, maxCount int) (names []string, err error) {
	ctx, finish := startRequest(ctx, directory, 0)
	defer finish(&err)
	options := minio.ListObjectsOptions{Prefix: path.Join(b.prefix, directory) + "/", MaxKeys: min(maxCount, 1000)}
	if startAfter != "" {
		options.StartAfter = options.Prefix + startAfter
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		if names = append(names, path.Base(object.Key)); len(names) == maxCount {
			break
		}
	}
	return names, ctx.Err()
}

func (b *s3Bucket) Put(ctx context.Context, key string, content []byte, expected Version) (err error) {
	ctx, finish := startRequest(ctx, key, int64(len(content)))
	defer finish(&err)
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	if expected == Absent {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(expected))
	}
	_, err = b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(content), int64(len(content)), options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return ErrConflict
	}
	return err
}

func (b *s3Bucket) Delete(ctx context.Context, key string) (err error) {
	ctx, finish := startRequest(ctx, key, 0)
	defer finish(&err)
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, key), minio.RemoveObjectOptions{})
}
