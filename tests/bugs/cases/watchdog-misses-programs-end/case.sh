# Class: lost job
# Promise: as on Linux, where a child can tell that its parent has ended
# Shows: a watchdog waits for the program's end, in one of five ways. It never saw it, and was killed after 35 s, with status 125.
# Seen: at 1b029251. At 455349fc it was killed or left running.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
declare -A pids
for way in kill proc getppid init signal; do for kind in forked started; do
  mkdir $way-$kind
  (cd $way-$kind && exec timeout 60 "$ts" run -n 2 --job-dir "$dir/job-$way-$kind" -- "$dir/program" $way $kind) & pids[$way-$kind]=$!
done; done
failed=
for name in "${!pids[@]}"; do wait "${pids[$name]}" && [ -e $name/noticed ] || failed+=" $name"; done
[ -z "$failed" ] || bug "these did not end rightly:$failed"
holds "each saw the program's end, and not before it came"
