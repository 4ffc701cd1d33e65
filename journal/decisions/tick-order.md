# The order of a tick, and the cost of a wake-up

## Problem

A system call trace showed that appends and acknowledgments were a tick's last writes, that finished jobs caused further polls, and that a quiet loop
paused after every event. On a quiet link, the first copy of a lost message waited 10 ms, which set the p99.
