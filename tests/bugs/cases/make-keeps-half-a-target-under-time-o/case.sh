# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, docs/launching.md: outside a scheduler the recipe gets SIGTERM, so that make deletes its half-made target.
# Happens: REGRESSION, in a build before 0.3.0. A recipe is `/usr/bin/time -o times RUN >out`, or has `flock lock` or `time -f '%e (s)'` in front. The run is stopped.
#   make keeps 30 of 60 lines, and the next make says "up to date", with status 0.
# Cause: guard/recipe.rs, `is_wrapper` (b85d1752), takes any word that names an existing file, or has a bracket, for a script. Read, and the control fits.
# Fix: Know `time`, `flock`, `strace`, `perf` and the like by name, and ask about a script only for other programs.
# Control: `time` has no option.
# Repeats: 2 of 2 runs; the control 0 of 1. An earlier build holds.
needs make perl /usr/bin/time flock
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >"$dir/tool"
wrappers=("/usr/bin/time -o times" "flock lock" "/usr/bin/time -f '%e (s)'"); [ -z "${CONTROL:-}" ] || wrappers=(/usr/bin/time)
wrong=
for wrapper in "${wrappers[@]}"; do
  rm -rf out ../{go,waiting}
  printf 'out:\n\t%s\n' "$wrapper $ts run --nodes 2 --job-dir ../job -- perl ../tool >out" >Makefile
  make & first=$!
  within 30 test -d ../waiting && kill "$(status 's["launcher_pid"]')" && ends 60 $first || unsure "the job did not stop"
  touch ../go; timeout 30 make; second=$?
  [ $second != 0 ] || seq 60 | cmp -s - out || wrong+=" [$wrapper: $(wc -l <out) lines]"
  "$ts" remove ../job >/dev/null 2>&1
done
[ -z "$wrong" ] || bug "make gave 0 with half a target:$wrong"
holds "each target was whole"
