# The main job at full size

## The question

On one machine the servers share their cores, so it cannot show how they wait for each other. On 2 x 40 servers with 14 detector hosts:

1. How far are ingest, drain, replication and a rebuild from their limits, and what do the machines wait for?
2. What happens when a burst overflows flash, and during a rebuild that lasts about a minute? No earlier table stressed either.
3. How long is the longest stall at saturation, at the first files of 196 datasets, and when the rack of the manager and of etcd's leader is cut off?

The campus has this size, and stalls grew with the size of a site, so no smaller cluster answers.
