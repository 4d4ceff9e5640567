# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`, `beside-others`: each line that the program says is in its log.
# Happens: A job appends its standard error to a shared log, and its machine restarts. Another run appends `reads=100`. The job goes on and says the same,
#   and that is left out.
# Control: The machine does not restart.
if [ $$ != 1 ]; then
  needs_root; needs unshare
  exec unshare --mount --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/turns.sh"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/turns" 'meet one' 'meet two' 'meet reads=100' 2>>"$dir/err" & job=$!
save_at one; pass one; at two
kill_launcher
if [ -z "${CONTROL:-}" ]; then
  cat /proc/sys/kernel/random/uuid >../boot; mount --bind ../boot /proc/sys/kernel/random/boot_id || unsure "no new boot id"
fi
pass two reads=100
"$dir/turns" 'meet reads=100' 2>>"$dir/err" || unsure "the other run failed"
"$ts" resume "$dir/job" 2>>"$dir/err" & job=$!
succeeds
[ "$(grep -cx reads=100 "$dir/err")" = 2 ] || bug "status 0, and two runs have left: $(grep -v ^tessellate "$dir/err" | xargs)"
holds "each run's count is there"
