# A silent head stalled the start of workers

A node had 10 s to answer its claim, and 20 s more for each level below it, so that the right one was blamed.
It now gives a sign of life each second while it starts those below it (`giving_signs` in `node/src/daemon.rs`), and is lost after 10 s without one.
