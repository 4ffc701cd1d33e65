# The peak on 81 small machines

## The question

Does `arcade.toml` hold at 250,000/s for 20 minutes on 9 regions of 9 two-core VMs, with a retention of 5 minutes, while nodes are killed,
slowed and cut off, and a zone is lost? The target is no unanswered request, a commit p99 of at most 60 ms above the RTT in every tenant class, and a p99.9 of at most 200 ms.

One 32-core host cannot answer it. The rate needs more cores than it has, and the failure of `08ba9a9b`, saturated leaders of the hottest
databases, appears only when each node has two cores of its own, of which the network takes a part.

## The scaled-down form

`230ec7ec` without link-time optimization: 3 regions of 4 nodes and their clients on 16 shared cores, TLS, 6,000 databases and 36,000/s, which is the fleet's rate per node.
Within 60 s a node was killed, one ran in alternate 100 ms, one was paused, and a zone was killed. None of 2.2 million transactions was unanswered or wrong.
The classes' p99 was 47 to 65 ms, and that of the median second 37 to 51. Their p99.9 was 221 to 350 ms, with each node hit about 50 times as often as in the full test.
An earlier run, whose cores were shared with compilers so that the generator sent 60 ms late at p99, refused 2,209 transactions of the slowed node's region.
