# Three regions, routers and real power loss

## Questions that one machine cannot answer

1. Do lag, seeds and clones hold over links of 80 to 150 ms with 0.1% loss and limited bandwidth, and does each byte cross a link once? A proxy on one machine adds delay, but TCP never sees a loss or a long round trip.
   What do a region's routers and replicas do while it is cut off?
2. Do resumable seeds, clones and large transactions survive the loss of unsynced writes? A kill keeps the page cache.
3. Do reads scale linearly with replicas and routers, and what do clients see when a machine is destroyed? One 32-core machine saturates at 36,000 to 41,000 reads a second under the write load.

The first two need a relay and two replicas in each of two remote sites, a primary and a load generator. The third begins with the same size, and grows only if the trend leaves it open.
