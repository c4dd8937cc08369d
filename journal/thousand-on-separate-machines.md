# 1,000 members on separate machines

Question: do 1,000 members deliver 3,000 bulletins/s, at which p99, and on how few machines? One machine of 32 cores cannot answer it: 301 members saturate it at that load,
and the copies for 1,000 alone need about 48 cores. The simulator gives a p99 of 230 to 250 ms with one core for each member, but has no store, API or kernel.

Plan: 16 members on each of 63 machines of 8 cores, which is half a core each. Then fewer machines if that has slack.
