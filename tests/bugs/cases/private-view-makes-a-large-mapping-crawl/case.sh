# Class: hang
# Needs: plain use
# Promise: `as-linux`, `no-hang`: a program that works natively finishes here.
# Happens: The program maps a file of 64 MiB privately and read-only to check its header, and keeps that one page. Then it maps the file shared, and
#   recodes each byte. That took a second before. Now it is not done in 40 s: at 20 µs an access it needs most of an hour, and a GB half a day.
# Cause: crates/linux/src/memory/shared_files.rs:111 makes the whole file direct if any private mapping overlaps it, and files/mapped.rs:92 keeps it
#   so for as long as that exists. Only read; the control fits.
# Fix: Make only the overlapping pages direct. Better, keep the shared mapping a copy, and save a page when the private view reads it, since a view of
#   the whole file that is never read again costs the same.
# Control: The private mapping, which is unmapped first.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
rm data
said=$(timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control})
status=$?
[ $status != 137 ] || bug "not done after 40 s"
[ $status = 0 ] || unsure "status $status"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
