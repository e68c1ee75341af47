# Where the time goes

## The question

At full size, which phases of the main job take the time, and do the machines compute, send or wait in them?

One machine cannot answer that. The customer's step needs 512 GiB of buffers, and on 32 cores 768 agents already starve each other, so
the figures would show the lack of cores. The smallest cluster that can has 256 machines: one for each of the customer's servers, and one for each eight of a job of 2,048 servers.
