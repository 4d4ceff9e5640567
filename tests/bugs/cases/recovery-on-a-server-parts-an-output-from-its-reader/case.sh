# Class: wrong-answer
# Needs: root, for a FUSE mount
# Promise: `only-time`; `files`: standard output goes back in the inode that others have open.
# Happens: On a file server, a script has `exec 4<out; tessellate run ... >out; cat <&4`. A node is lost, and the recovery gives `out` a new inode.
#   The script reads the old one: half the output, with status 0. So it is after `>>`, and for a reader that is not above the launcher.
# Control: No node is lost.
. "$lib/common/late-line.sh"
build slow
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/slow" 70)
for how in script appended beside; do
  rm -rf ../job ../read; : >../served/out; : >"$dir/err"
  case $how in
    script) (exec 4<../served/out; "${command[@]}" >../served/out 4<&- && cat <&4 >../read) 2>"$dir/err" & ;;
    appended) (exec 4<../served/out; "${command[@]}" >>../served/out 4<&- && cat <&4 >../read) 2>"$dir/err" & ;;
    beside) (within 100 test -e ../signs/done; cat >../read) <../served/out & reader=$!; "${command[@]}" >../served/out 2>"$dir/err" & ;;
  esac
  job=$!
  save_at 'at 10'; at 'at 20'; [ -n "${CONTROL:-}" ] || kill_worker
  succeeds
  [ $how != beside ] || { pass "done"; wait $reader; }
  [ "$(cat ../read)" = "$(seq 70)" ] || bug "$how: status 0, and the reader got $(wc -l <../read) of 70 lines"
done
holds "each reader got all of it"
