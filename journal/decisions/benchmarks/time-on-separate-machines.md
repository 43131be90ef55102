# Where the time goes on separate machines

## Question

On one machine, twelve replicas share 32 cores, so every delay looks like a lack of CPU time. With a machine each: which stage of a commit's path takes the time at 50 replicas,
what do the slowest replicas wait for, and which node stops first when the load rises?
