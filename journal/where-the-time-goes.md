# Where the time goes at the target load

## Questions that one machine cannot answer

1. With two buckets, does the whole pipeline keep up with 750 claims a second on 13 machines of 4 vCPUs in four sites, and which stage stops first beyond that?
   On one machine the read-back is a copy in memory. Between sites it is ten downloads of every claim.
2. What are the waits through the loss and the return of a provider and of a site?

The smallest cluster that answers them has the 13 nodes, a model server for each site, and one machine each for the load with its gateway, the archiver and the two buckets.
