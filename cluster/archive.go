package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
)

const (
	// MaxArchiveCount is the largest number of buckets of a cluster.
	MaxArchiveCount = 2
	// MaxArchiveURLBytes limits the URL of a bucket. Both limits are part of the replicated rules.
	MaxArchiveURLBytes = 1024
)

// ArchiveLocation is a parsed archive URL. Either Directory or Bucket is set.
type ArchiveLocation struct {
	Directory      string
	Bucket, Prefix string
	Endpoint       *url.URL
	Region         string
	// Profile names a section of the AWS shared credentials file. If it is empty, the keys come from the environment.
	Profile string
}

// ParseArchiveURL parses file:///DIRECTORY or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME&profile=NAME].
func ParseArchiveURL(rawURL string) (ArchiveLocation, error) {
	parsed, err := url.Parse(rawURL)
	switch {
	case err != nil || len(rawURL) > MaxArchiveURLBytes || parsed.Fragment != "":
		return ArchiveLocation{}, errors.New("the archive URL is malformed; use s3://BUCKET/PREFIX or file:///DIRECTORY")
	case parsed.User != nil:
		return ArchiveLocation{}, errors.New("the archive URL must not hold credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case parsed.Scheme == "s3":
		return parseS3URL(parsed)
	case parsed.Scheme != "file":
		return ArchiveLocation{}, fmt.Errorf("archive URL %q starts with neither s3:// nor file://", rawURL)
	case parsed.Host != "" || !path.IsAbs(parsed.Path) || parsed.RawQuery != "":
		return ArchiveLocation{}, fmt.Errorf("archive URL %q must be an absolute path without parameters, such as file:///var/archive", rawURL)
	}
	return ArchiveLocation{Directory: path.Clean(parsed.Path)}, nil
}

func parseS3URL(parsed *url.URL) (ArchiveLocation, error) {
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil || parsed.Host == "" {
		return ArchiveLocation{}, errors.New("the archive URL is not s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME&profile=NAME]")
	}
	for name := range parameters {
		if name != "endpoint" && name != "region" && name != "profile" || parameters.Get(name) == "" {
			return ArchiveLocation{}, errors.New("the archive URL has an empty or unknown parameter; the parameters are endpoint, region and profile")
		}
	}
	endpoint, err := url.Parse(cmp.Or(parameters.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return ArchiveLocation{}, errors.New("the endpoint of the archive URL must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return ArchiveLocation{
		Bucket: parsed.Host, Prefix: strings.Trim(parsed.Path, "/"), Endpoint: endpoint,
		Region: cmp.Or(parameters.Get("region"), "us-east-1"), Profile: parameters.Get("profile"),
	}, nil
}

// ValidateArchives checks the URLs of a cluster's buckets. Two of them must not be in the same bucket or directory.
func ValidateArchives(urls []string) error {
	if len(urls) > MaxArchiveCount {
		return fmt.Errorf("%d archive URLs are given; the limit is %d", len(urls), MaxArchiveCount)
	}
	seen := map[[3]string]bool{}
	for _, rawURL := range urls {
		location, err := ParseArchiveURL(rawURL)
		if err != nil {
			return err
		}
		identity := [3]string{location.Directory, location.Bucket}
		if location.Endpoint != nil {
			identity[2] = location.Endpoint.Host
		}
		if seen[identity] {
			return fmt.Errorf("archive URL %q is in the same bucket as the other one, so it is no second copy", rawURL)
		}
		seen[identity] = true
	}
	return nil
}
