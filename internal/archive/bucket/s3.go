package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// A request may take requestTimeout, plus the transfer time of its largest allowed body at minBytesPerSecond.
	requestTimeout     = 10 * time.Second
	minBytesPerSecond  = 1 << 20
	maxAttemptCount    = 3
	conflictRetryDelay = 200 * time.Millisecond
)

// s3Bucket uses ETags as versions. The server must support If-Match and If-None-Match on PUT.
type s3Bucket struct {
	client       *minio.Core
	name, prefix string
}

func openS3(location cluster.ArchiveLocation) (Bucket, error) {
	keys := credentials.NewFileAWSCredentials("", location.Profile)
	if location.Profile == "" {
		keys = credentials.NewEnvAWS()
	}
	switch value, err := keys.GetWithContext(nil); {
	case location.Profile == "" && value.SignerType.IsAnonymous():
		return nil, errors.New("an s3:// archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment, or the parameter profile")
	case err != nil || value.AccessKeyID == "":
		return nil, errors.Join(fmt.Errorf("profile %q has no keys in AWS_SHARED_CREDENTIALS_FILE or ~/.aws/credentials", location.Profile), err)
	}
	isSecure := location.Endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	// A node reads back many claims at once, and must not reconnect for each.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	client, err := minio.NewCore(location.Endpoint.Host, &minio.Options{
		Creds: keys, Secure: isSecure, Region: location.Region, MaxRetries: maxAttemptCount, Transport: transport,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", location.Endpoint, err)
	}
	return &s3Bucket{client: client, name: location.Bucket, prefix: location.Prefix}, nil
}

func computeRequestTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

// startRequest applies the timeout. The caller defers finish, which translates the error.
func startRequest(ctx context.Context, key string, byteCount int64) (_ context.Context, finish func(*error)) {
	ctx, cancel := context.WithTimeout(ctx, computeRequestTimeout(byteCount))
	return ctx, func(err *error) {
		cancel()
		switch minio.ToErrorResponse(*err).Code {
		case minio.NoSuchKey:
			*err = ErrNotFound
		case minio.PreconditionFailed:
			*err = ErrConflict
		}
		annotateError(key, err)
	}
}

func (b *s3Bucket) Get(ctx context.Context, key string, maxBytes int64) ([]byte, Version, error) {
	return b.getObject(ctx, key, maxBytes, minio.GetObjectOptions{})
}

func (b *s3Bucket) GetRange(ctx context.Context, key string, offset int64, content []byte) (err error) {
	length := int64(len(content))
	ctx, finish := startRequest(ctx, key, length)
	defer finish(&err)
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return err
	}
	body, info, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, key), options)
	if err != nil {
		return err
	}
	defer body.Close()
	if info.Size != length {
		return fmt.Errorf("the reply has %d instead of %d bytes from offset %d", info.Size, length, offset)
	}
	return fillContent(body, content)
}

func (b *s3Bucket) IsVersioned(ctx context.Context) (_ bool, err error) {
	ctx, finish := startRequest(ctx, b.name, 0)
	defer finish(&err)
	versioning, err := b.readVersioning(ctx)
	return versioning.Enabled(), err
}

// readVersioning returns an empty status if the server has no versioning.
func (b *s3Bucket) readVersioning(ctx context.Context) (minio.BucketVersioningConfiguration, error) {
	versioning, err := b.client.GetBucketVersioning(ctx, b.name)
	if hasCode(err, minio.NotImplemented) {
		return minio.BucketVersioningConfiguration{}, nil
	}
	return versioning, err
}

func (b *s3Bucket) VisitEarlierVersions(ctx context.Context, key string, maxBytes int64, visit func(string, []byte)) error {
	return b.deleteVersions(ctx, key, func(version minio.ObjectInfo) (isKept bool, _ error) {
		if version.IsLatest || version.IsDeleteMarker {
			return true, nil
		}
		content, _, err := b.getObject(ctx, key, maxBytes, minio.GetObjectOptions{VersionID: version.VersionID})
		if err == nil {
			visit(version.VersionID, content)
		}
		return true, err
	})
}

func (b *s3Bucket) DeleteEarlierVersions(ctx context.Context, key string, maxBytes int64, isNeeded func(string, []byte) bool) error {
	return b.deleteVersions(ctx, key, func(version minio.ObjectInfo) (bool, error) {
		if version.IsLatest || version.IsDeleteMarker {
			return version.IsLatest, nil
		}
		content, _, err := b.getObject(ctx, key, maxBytes, minio.GetObjectOptions{VersionID: version.VersionID})
		return err == nil && isNeeded(version.VersionID, content), err
	})
}

func (b *s3Bucket) DeleteAllVersions(ctx context.Context, key string) error {
	if err := b.deleteVersions(ctx, key, func(minio.ObjectInfo) (bool, error) { return false, nil }); err != nil {
		return err
	}
	if exists, err := b.HasObject(ctx, key); !exists {
		return err
	}
	return b.Delete(ctx, key)
}

// deleteVersions stops without an error at the first deletion that the bucket's policy denies.
func (b *s3Bucket) deleteVersions(ctx context.Context, key string, isKept func(minio.ObjectInfo) (bool, error)) error {
	versions, err := b.listVersions(ctx, key)
	if err != nil {
		return fmt.Errorf("list the versions, which needs s3:ListBucketVersions: %w", err)
	}
	for _, version := range versions {
		isSkipped, err := isKept(version)
		if err != nil {
			err = fmt.Errorf("read version %s, which needs s3:GetObjectVersion: %w", version.VersionID, err)
		} else if !isSkipped {
			if err = b.deleteVersion(ctx, key, version.VersionID); hasCode(err, minio.AccessDenied) {
				return nil
			}
		}
		// Another archiver may have removed the version.
		if err != nil && !hasCode(err, minio.NoSuchVersion) && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

func hasCode(err error, code string) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == code
}

// listVersions needs neither the permission nor the server's ability to list versions if the bucket has never had any.
func (b *s3Bucket) listVersions(ctx context.Context, key string) (versions []minio.ObjectInfo, err error) {
	ctx, finish := startRequest(ctx, key, 0)
	defer finish(&err)
	name := path.Join(b.prefix, key)
	for version := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: name, WithVersions: true}) {
		if version.Err != nil {
			if versioning, err := b.readVersioning(ctx); err == nil && versioning.Status == "" {
				return nil, nil
			}
			return nil, version.Err
		}
		if version.Key == name {
			versions = append(versions, version)
		}
	}
	return versions, ctx.Err()
}

func (b *s3Bucket) deleteVersion(ctx context.Context, key, versionID string) (err error) {
	ctx, finish := startRequest(ctx, key, 0)
	defer finish(&err)
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, key), minio.RemoveObjectOptions{VersionID: versionID})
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

func (*s3Bucket) CreateRoot(context.Context) error { return nil }

func (b *s3Bucket) Put(ctx context.Context, key string, content []byte, expected Version) (err error) {
	ctx, finish := startRequest(ctx, key, int64(len(content)))
	defer finish(&err)
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	if expected == Absent {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(expected))
	}
	// A ConditionalRequestConflict means only that another request for the key was in progress. Either may have failed.
	for range maxAttemptCount {
		_, err = b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(content), int64(len(content)), options)
		if minio.ToErrorResponse(err).Code != "ConditionalRequestConflict" || !delay.Sleep(ctx, conflictRetryDelay) {
			break
		}
	}
	if expected != Absent && minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return ErrConflict
	}
	return err
}

func (b *s3Bucket) Delete(ctx context.Context, key string) (err error) {
	ctx, finish := startRequest(ctx, key, 0)
	defer finish(&err)
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, key), minio.RemoveObjectOptions{})
}
