# Class: broken-promise
# Needs: plain use
# Promise: `workflow`: an engine's retry of the same command in the same directory goes on.
# Happens: `make -j2` of GNU make 4.4 is stopped and given again. The run is refused every time: "has another $MAKEFLAGS, $MFLAGS".
#   Debian 12 has make 4.3. conda-forge's `make` is 4.4.1.
# Cause: From 4.4 those hold `--jobserver-auth=fifo:/tmp/GMfifoPID`. crates/launcher/src/parameters/mod.rs, `differences`, compares them whole. The message confirms it.
# Fix: Compare them without `--jobserver-*`, `-j` and `-l`. Their variable settings must still count.
# Control: No -j.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs perl; here=$lib/common build halves
make=${MAKE44:-make}
printf 'all:\n\t@echo $$MAKEFLAGS\n' | "$make" -j2 -f - | grep -q fifo: || unsure "needs GNU make 4.4 or later: name it in MAKE44"
printf '.DELETE_ON_ERROR:\nout:\n\t%s run --nodes 2 --job-dir %s/job -- ../halves $@ ../go\n' "$ts" "$dir" >Makefile
options=(-j2); [ -z "${CONTROL:-}" ] || options=()
"$make" "${options[@]}" >/dev/null & first=$!
within 30 test -s out && within 30 checkpoint || unsure "the job did not start"
kill -TERM $first; ends 30 $first || unsure "make did not end"
touch "$dir/go"; "$make" "${options[@]}" >/dev/null 2>"$dir/err"; status=$?; cat "$dir/err"
[ $status = 0 ] && grep -q 'going on' "$dir/err" || bug "the second make gave $status: $(grep -o 'has another.*' "$dir/err")"
[ "$(wc -l <out)" = 2 ] || bug "the output has $(wc -l <out) lines"
holds "it went on"
