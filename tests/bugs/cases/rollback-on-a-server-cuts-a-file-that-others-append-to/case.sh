# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others append survives a rollback, or is set aside.
# Happens: A job appends to a file on a server, and another machine's first line arrives just before a rollback's cut. It is in no file. So it is if the job has opened the file by
#   name and it has another link, if the server gives a lease that holds only on one machine, and if the launcher's parent has the file open, as a driver in Python does.
# Control: No worker is lost.
. "$lib/common/late-line.sh"
script='open STDOUT, $ARGV[0], $ARGV[1] or die if @ARGV; $| = 1;
  for (qw(one two)) { print "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script")
lost=
for how in linked leased driven third; do
  rm -rf ../signs/* ../served/* ../{job,err,armed}; echo header >../served/out
  case $how in
    linked) ln ../served/{out,link}; "$dir/no-leases" "${command[@]}" '>>' ../served/out >/dev/null 2>"$dir/err" & ;;
    leased) "${command[@]}" '>>' ../served/out >/dev/null 2>"$dir/err" & ;;
    driven) exec 7>>../served/out; "$dir/no-leases" "${command[@]}" >&7 7>&- 2>"$dir/err" & ;;
    third) exec 7>>../served/out; "$dir/no-leases" "${command[@]}" '>>&' 7 >/dev/null 2>"$dir/err" & ;;
  esac
  job=$!
  save_at one; pass one; at two; touch ../armed
  [ -n "${CONTROL:-}" ] || kill_worker
  pass two; ends 40 $job || unsure "$how: the job did not end"
  cat "$dir/err"
  has_kept_line || lost+=" $how"
  if [[ $status = 125 && ($how = linked || $how = third) ]] && grep -q 'add --keep-new-files' "$dir/err"; then
    rm -f ../armed; resume --keep-new-files; ends 40 $job || unsure "$how: the resumed job did not end"
  fi
  exec 7>&-
  [ "$status $(xargs <../real/out)" = '0 header one two' ] || bug "$how: status $status with $(xargs <../real/out): $(tail -n 1 "$dir/err")"
done
[ -z "$lost" ] || bug "the other's line is nowhere:$lost"
holds "no line was lost, and each job finished"
