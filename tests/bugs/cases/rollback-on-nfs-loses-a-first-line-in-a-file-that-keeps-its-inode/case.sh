# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others append survives a rollback, or is set aside.
# Happens: A job's standard output is on a file server, was given with `>>`, and has another link. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.
# Control: It has one link.
needs_root; needs bindfs unshare mountpoint perl
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
here=$lib/cases/rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut build server -shared -fPIC -ldl
here=$lib/common build no-leases
mkdir ../real ../served
LATE_FILE=$dir/real/out LATE_SIGN=$dir/armed LD_PRELOAD=$dir/server bindfs -f -o attr_timeout=0,entry_timeout=0 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
script='$| = 1; for (qw(one two)) { print "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
command=("$dir/no-leases" "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script")
lost='' ways=linked
[ -z "${CONTROL:-}" ] || ways=appended
for how in $ways; do
  rm -rf ../signs/* ../served/* ../{job,err,armed}
  case $how in
    linked) echo header >../served/out; ln ../served/{out,link}; "${command[@]}" >>../served/out 2>"$dir/err" & ;;
    appended) "${command[@]}" >>../served/out 2>"$dir/err" & ;;
  esac
  job=$!
  save_at one; pass one; at two; touch ../armed; kill_worker; pass two
  ends 40 $job && [[ $status = 0 || $status = 125 ]] || unsure "$how: the job did not end: $(cat "$dir/err")"
  [ -e ../armed ] || grep -rqsx other ../real "$dir"/job/tessellate-set-aside-* || lost+=" $how"
done
[ -z "$lost" ] || bug "the other's line is nowhere:$lost"
holds "the line is kept, or the file was never cut"
