# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others append survives a rollback, or is set aside.
# Happens: A job's standard output is on a file server, and was given by a `>`, whether its script holds that too or not. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.
# Control: It is given with `>>`.
. "$lib/common/late-line.sh"
script='$| = 1; for (qw(one two)) { print "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
command=("$dir/no-leases" "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script")
lost='' ways='held emptied'
[ -z "${CONTROL:-}" ] || ways=appended
for how in $ways; do
  rm -rf ../signs/* ../served/* ../{job,err,armed}
  case $how in
    held) exec 7>../served/out; "${command[@]}" >&7 7>&- 2>"$dir/err" & ;;
    emptied) "${command[@]}" >../served/out 2>"$dir/err" & ;;
    appended) "${command[@]}" >>../served/out 2>"$dir/err" & ;;
  esac
  job=$!
  save_at one; pass one; at two; touch ../armed; kill_worker; pass two
  ends 40 $job && [[ $status = 0 || $status = 125 ]] || unsure "$how: the job did not end: $(cat "$dir/err")"
  exec 7>&-
  has_kept_line || lost+=" $how"
done
[ -z "$lost" ] || bug "the other's line is nowhere:$lost"
holds "the line is kept, or the file was never cut"
