# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others have written survives a rollback, or is set aside.
# Happens: On a file server, the job writes over a part of its output, and another process corrects a word further on. The recovery undoes the correction without a word. So it does to a table that both lock, if the other's write leaves the time as it was.
# Control: Nobody else writes.
needs_root; needs bindfs unshare mountpoint
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../real ../served
bindfs -f -o attr_timeout=0,entry_timeout=0 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
correct() { printf correct | dd of="$1" bs=1 seek=4 conv=notrunc,fsync status=none; }
afresh() { rm -rf ../signs/* "$dir/job" "$dir/err"; }
output=('open ../served/out w' 'put old' 'put mistake' close 'meet one' 'edit ../served/out new' 'meet two')

begin "${output[@]}"; save_at one; pass one; at two; kill_worker; pass two; ends 40 $job
[ $status = 0 ] && ! grep -q 'others may' "$dir/err" || bug "alone, it gave $status: $(tail -n 1 "$dir/err")"
afresh; rm ../served/out
begin "${output[@]}"; save_at one; pass one; at two; correct ../served/out; kill_worker; pass two; ends 40 $job
grep -qs correct ../served/* "$dir"/job/tessellate-set-aside-* || bug "the other's write is nowhere"

# As within a tick of the clock.
afresh; printf 'old\nmistake\n' >table
begin 'meet one' 'open table r+' lock 'put new' unlock close 'meet two'; save_at one; pass one; at two
touch -r table ../time; correct table; touch -r ../time table
kill_worker; pass two; ends 40 $job
grep -q correct table || bug "status $status, and the other's row is undone"
holds "the one was set aside, and the other halted the job"
