# Class: hang
# Needs: plain use
# Promise: `as-linux`, `no-hang`. The documents call it slow only to use a private and a writable shared mapping by turns.
# Happens: A program makes one store to a memfd through a shared mapping, beside a private one, and unmaps the shared one. Nothing changes the file again.
#   From then on each pread of another file stops all threads and drops the whole private mapping. With a table of only 16 MiB that is 30 records a second, for good.
#   It is a crawl, and no deadlock.
# Cause: crates/origin/src/files/mapped/watch.rs `take_changed` leaves `stamp` None while the file is on tmpfs and has a writer, even if that is the job itself. So each
#   `look` in `follow_up` finds it changed. The respite of private-mapping-on-tmpfs-starves-the-program covers only the periodic looks. Read, and a backtrace showed `read_changed_files`.
# Fix: Do not count the job's own descriptors as writers, nor its own direct stores as another's change. A memfd needs no look while there is no child. /dev/shm is probably the same.
# Control: The one change is made with pwrite.
# Repeats: 3 of 3 runs; the control 3 of 3
build guest
truncate -s 16M "$dir/input"
[ "$("$dir/guest" "$dir/input" ${CONTROL:+pwrite})" = 5000 ] || unsure "it fails natively too"
done=$(timeout 100 "$ts" run -n 2 -- "$dir/guest" "$dir/input" ${CONTROL:+pwrite}) || unsure "the job failed"
[ "$done" != 5000 ] || holds "it did all 5000 records"
bug "it did only $done of 5000 records in 40 s"
