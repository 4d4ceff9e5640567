# Class: wrong-answer
# Needs: root, for a FUSE mount and a second user
# Promise: `files`: standard output goes back in the inode that the script holds.
# Happens: It guards a fix. A job's `>` on a server must not get a new inode at a rollback if the script writes on to the old one, though the script is another user's, or its driver has closed the file.
#   Nor if the launcher's messages go there.
needs setpriv
. "$lib/common/late-line.sh"
script='$| = 1; for (qw(one two)) { print "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
chmod 777 . ../real; chmod 755 "$dir"; cp "$ts" ../tessellate; install -d -o 61001 ../own; ln -s own/job ../job
command=("$dir/tessellate" run --script-checks-status --nodes 2 --job-dir "$dir/own/job" --checkpoint-every 1000h -- perl -e "$script")
as_user=(env "XDG_STATE_HOME=$dir/own" setpriv --reuid 61001 --regid 61001 --clear-groups)
printf '#!/bin/sh\nexec %s %s "$@"\n' "${as_user[*]}" "$dir/tessellate" >../as-user; chmod +x ../as-user; ts=$dir/as-user
for how in hidden closed joined; do
  rm -rf ../signs/* ../served/* ../own/job; : >"$dir/err"; install -o 61001 /dev/null ../served/out
  log=$dir/err wanted='one two done'
  case $how in
    hidden) { "${as_user[@]}" "${command[@]}" && echo "done"; } >../served/out 2>"$log" & ;;
    closed) "${as_user[@]}" bash -c '{ ("$@" & exec >&-; wait $!) && echo done; } >../served/out' - "${command[@]}" 2>"$log" & ;;
    joined) log=../real/out; "${as_user[@]}" bash -c '"$@" >../served/out 2>&1 & wait $!' - "${command[@]}" & ;;
  esac
  job=$!
  within 40 grep -qx one "$log" && checkpoint && pass one && within 40 grep -qx two "$log" || unsure "$how: the job did not run: $(cat "$log")"
  inode=$(stat -c %i ../real/out)
  kill_worker; pass two; ends 40 $job && [ $status = 0 ] || bug "$how: the job did not finish: $(tail -n 1 "$log")"
  [ "$(stat -c %i ../real/out)" = "$inode" ] || bug "$how: the file has a new inode"
  [ $how = joined ] || [ "$(xargs <../real/out)" = "$wanted" ] || bug "$how: the output is $(xargs <../real/out)"
done
holds "the script's last line is in the output"
