# Class: hang
# Needs: an ordinary fault
# Promise: `runs-again-soon`: threads run again within 10 s of a kill.
# Happens: A program has printed 6 MiB in one write, under `2>&1 | READER`, and the reader takes 130 KB a second. A worker is killed while that is released. The
#   whole job stands still for 45 s, until the reader has had the last byte. Release 0.4.0 ran again after 2 s. The wait grows with the write.
# Cause: The launcher says that it has lost a node, and `tell` waits for the floor. It should wait 2 s at most, but `Floor::keep`
#   (crates/hostfs/src/floor.rs:60) dates the claim anew at each step of the release. Read, and the control confirms it.
# Fix: Count the launcher's patience from when it began to wait, or queue its messages so that it never waits.
# Control: It writes 4,096 bytes at a time.
# Repeats: 3 of 3 runs; the control 0 of 2. Release 0.4.0 holds
build dump
piece=$((6 << 20)); [ -z "${CONTROL:-}" ] || piece=4096
read_slowly() { python3 -c 'import os, time
while it := os.read(0, 8192): os.write(1, it); time.sleep(.06)' >../got; }
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/dump" $piece > >(read_slowly) 2>&1 & job=$!
has_read() { [ "$(stat -c %s ../got)" -gt "$1" ]; }
has_recovered() { [ "$(status "s['state'], s['recoveries']")" = "running 1" ]; }
within 30 test -e ../ready && checkpoint && within 20 has_read 100000 || unsure "nothing was released"
began=$SECONDS
kill -9 "$(worker 1)" && within 90 has_recovered || unsure "no recovery"
! has_read 6000000 || bug "the job stood still for $((SECONDS - began)) s, until the reader had all of that write"
holds "the job ran again after $((SECONDS - began)) s"
