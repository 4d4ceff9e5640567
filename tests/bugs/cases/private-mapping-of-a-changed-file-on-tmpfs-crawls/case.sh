# Class: hang
# Promise: `as-linux`, `no-hang`. The documents call it slow only to use a private and a writable shared mapping by turns.
# Shows: `private-view-of-a-memfd-crawls-for-good`, with a named file on tmpfs. Each later read of any file drops the private mapping's pages.
#   The job must halt, and name the word with which it runs at full speed.
# Control: that case, and the native run, which is checked first.
here=$here/../private-view-of-a-memfd-crawls-for-good
table=$(mktemp -p /dev/shm) || unsure "needs /dev/shm"
trap 'rm -f "$table"' EXIT
printf '#include <fcntl.h>\nint memfd_create(const char *name, unsigned flags) { return open("%s", O_RDWR | O_TRUNC); }\n' "$table" >"$dir/named.c"
build guest "$dir/named.c"
truncate -s 16M "$dir/input"
[ "$("$dir/guest" "$dir/input")" = 5000 ] || unsure "it fails natively too"
run() { timeout 100 "$ts" run -n 2 -- "$dir/guest" "$dir/input" 2>"$dir/err"; }
count=$(run) || {
  [ "$?:$count" = 125: ] && grep "go on with TESSELLATE_IGNORE=.*$table" "$dir/err" || unsure "the job failed: $(cat "$dir/err")"
  count=$(TESSELLATE_IGNORE=$table run) || bug "it fails with that word too: $(cat "$dir/err")"
}
[ "$count" != 5000 ] || holds "it did all 5000 records"
bug "it did only $count of 5000 records in 40 s"
