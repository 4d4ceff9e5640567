# Class: hang
# Needs: plain use
# Promise: `as-linux`, `no-hang`
# Happens: A job maps another user's read-only table of 256 MiB in /dev/shm, and writes and reads back blocks of a private scratch file. Each read
#   takes 95 ms where it took 0.1 ms, so a spill of 1 GB takes 7 h. So does each `fstat` or `lseek(SEEK_END)` of any file, even /usr/bin/perl. A regression of 5d73ca89.
# Cause: files/mapped/watch.rs: `is_old_news` takes the job's own write for news, and is false for `Found { read: None }`, so each call compares all pages.
#   Read, and confirmed by the control.
# Fix: A file whose last change is the job's own, or that only its user can write, tells nothing new. Give `fstat` and `lseek` their descriptor too.
# Control: The table is the job's user's.
# Repeats: 6 of 6 runs; the control 0 of 2
needs_root; needs setpriv; build job
place=$(mktemp -d -p /dev/shm) || unsure "no /dev/shm"
trap 'rm -r "$place"' EXIT
cp "$ts" "$dir/tessellate"; chmod 777 . "$dir" "$dir/state"; chmod 755 "$place"
head -c 256M /dev/zero >"$place/table" && chmod 644 "$place/table" || unsure "no room"
[ -z "${CONTROL:-}" ] || chown 65534 "$place/table"
done=$(timeout 100 setpriv --reuid=65534 --regid=65534 --clear-groups "$dir/tessellate" run --nodes 2 -- "$dir/job" "$place/table") || unsure "the job failed"
[ "$done" = 2000 ] || bug "$done of 2000 blocks in 20 s"
holds "all 2000 blocks"
