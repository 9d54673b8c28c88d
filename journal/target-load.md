# The target load

The target is 250 live claims, 500 bulk claims and 1,000 reads a second, through a gateway, with models behind HTTPS and the archive on.
`scenarios/target/` has it, and `quorate bench --https-models` serves the models from another process.

## Questions that one machine cannot answer

1. Do nodes with 4 vCPUs in four sites, 80 ms apart, carry that load through the loss of a site and of a provider?
   On one machine the nodes share 32 cores, and loopback hides the cost of the links. This needs 13 machines, and one each for the
   load and its gateway, the archiver and the bucket.
2. Does a power loss on all nodes and the archiver lose anything? SIGKILL keeps the page cache, so no local test exercises fsync.
   The same machines answer it at a lower rate.
