# One prefetcher, and running ahead of a miss

The figures are being gathered.
