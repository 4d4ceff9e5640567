# A batch script whose run prints 30 lines, is warned, and prints 30 more when it is given again.
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl python3
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
mkdir "$dir/bin"; ln -s "$ts" "$dir/bin/tessellate"; PATH=$dir/bin:$PATH
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >"$dir/tool"
run="tessellate run --nodes 2 --job-dir $dir/job -- perl $dir/tool"
submit() { env --default-signal PBS_JOBID=7.head setsid "${shell:-bash}" "$dir/script" & script=$!; }
# first TEXT: starts afresh, submits that script, and stops its run.
first() {
  [ ! -e "$dir/job" ] || "$ts" remove "$dir/job" >/dev/null 2>&1
  rm -rf "$dir"/{cwd/*,job,go,waiting}; printf '%b\n' "${1//RUN/$run}" >"$dir/script"; echo "== $1"; submit
  within 30 test -d ../waiting && kill -USR1 "$(status 's["launcher_pid"]')" && ends 60 $script || unsure "the job did not stop"
}
again() { touch ../go; submit; ends 60 $script || unsure "the script did not end"; }
is_half() { [ $status = 0 ] && ! seq 60 | cmp -s - "$1"; }
