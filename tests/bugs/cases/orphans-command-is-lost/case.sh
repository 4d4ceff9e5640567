# Class: wrong answer
# Promise: as on Linux, where a child that outlives the program can start a command
# Shows: an orphan's command was not run if its first `execve` failed, as along `PATH`, and was killed if it asked for a death signal. The status was 0.
# Seen: at eb62d50f.
# Limit: 90
build job; mv "$dir/job" "$dir/program"
echo 'touch done' >script; chmod +x script
for command in "touch done" ./script "$dir/program"; do
  rm -rf done "$dir/job"
  PATH=$dir/none:$PATH timeout 25 "$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" $command || bug "status $? for $command"
  [ -e done ] || bug "status 0, but $command did not do its work"
done
holds "each command did its work"
