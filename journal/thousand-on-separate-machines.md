# 1,000 members on separate machines

Question: do 1,000 members deliver 3,000 bulletins/s, at which p99, and on how few machines? One machine of 32 cores cannot answer it: 301 members saturate it at that load,
and the copies for 1,000 alone need about 48 cores. The simulator gives a p99 of 230 to 250 ms with one core for each member, but has no store, API or kernel.

Plan: 16 members on each of 63 machines of 8 cores, which is half a core each. Then fewer machines if that has slack.

## First run

At `5bb9dd42`, on virtual machines without IFMA, whose traffic passes through a tunnel with a round trip of 3 ms and about 100 MB/s for each machine. Several machines lost much processor time to other tenants.
One run of 15 s **failed**: p50 6.8 s, and 9% got 429. Two members on the machine with the most steal time had not caught up a minute later. No answer was wrong.

- The median machine was 45% idle. A bulletin cost 1.0 MB and 94 messages in total, and the median node had 164 MiB.
- That is 48 MB/s into and out of each machine, and its forwarders send much more. With one block in flight, three levels of ten copies need 90 MB/s at each forwarder just to keep up. This is a calculation, not a trace.
- Members voted 14 s after the start, but could publish only after 36 s.
- On the same machines, 63 members had a p50 of 93 and a p99 of 260 ms.

## Second cluster

Question: where does a block's time go, and do overlapping blocks or a narrower tree end the backlog? It depends on the tunnels, which no simulation here has. Plan: 8 members on each of 125 machines
of 6 cores, with a trace of each block at the relay, and counts of messages by kind.
