# Class: hang
# Needs: plain use
# Limit: 180
# Promise: `no-hang`, `not-slower`: a phase does not collapse.
# Happens: 1,024 threads each map 64 KiB of the input to read, hash it for a millisecond and unmap it. Natively 4,096 such tasks take 4 to 7 s on four
#   busy cores. With default options, no fault and a heap of a few MB, 560 to 800 are done after 35 s. One node is no better. With `--placement spread`
#   256 threads collapse too, and so they do with MAP_SHARED. Among mixed calls on mappings, a `join` waited 28 s for its checkpoint.
# Cause: Every `mmap`, `munmap` and `mprotect` of a file takes one turn for the whole job, even a private one that is only read
#   (crates/linux/src/memory/shared_files.rs:11). Each waiter is a thread of the launcher in `wait_until` (crates/origin/src/process/mod.rs:99), and
#   `publish` (line 371) wakes all of them whenever the table changes. The launcher had 962 such threads, which had slept 190,000 times in 13 s.
#   The rest is read: the holder can also wait for a core with the turn in hand, and waiters are served in no order.
# Fix: Queue the waiters and wake only the next, as crates/origin/src/files/loans/turns.rs does. Let the holder go first for a core, or take no turn for a
#   private mapping that replaces nothing. `msync`, `dlopen` and each read or write of a file that is mapped take the same turn.
# Control: The threads use `pread`.
# Repeats: 2 of 2 runs; the control 0 of 1
build slices
head -c 4M /dev/urandom >input
read -r count native < <(timeout 40 "$dir/slices" 1024 4096); [ "$count" = 4096 ] || unsure "it fails natively"
read -r count took < <(timeout -s KILL 130 "$ts" run --nodes 2 --memory-per-node 1G -- "$dir/slices" 1024 4096 ${CONTROL:+read})
[ -n "$count" ] || unsure "it gave no count"
[ "$count" = 4096 ] || [ $((took * 4096)) -lt $((10 * native * count)) ] || bug "$count of 4096 tasks in $took ms, and natively all in $native ms"
holds "$count tasks in $took ms, and natively 4096 in $native ms"
