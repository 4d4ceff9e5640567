# Class: wrong-answer
# Needs: an ordinary fault
# Promise: docs/launching.md: an unfinished run's readers are ended, and do not see the end of their input. Only those of standard error do.
# Happens: A batch script with `set -eo pipefail` has `[ -s out ] || RUN | sort -n >out`, and logs standard error through a `tee` of its own.
#   A worker is killed, and the job halts. `sort` sees the end, and writes 30 of 60 lines. The next submission keeps them, and gives 0.
# Cause: crates/hosts/src/guard/end.rs:59, since 9919bb96, spares every reader if standard error is any pipe. Read, and the control fits.
# Fix: Spare only those who read standard error's pipe, and those after them.
# Control: Standard error is not piped.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/stopped.sh"
run=${run/ -- / --checkpoint-every never -- } wrong=
texts=('[ -s out ] || RUN 2> >(tee -a log >&2) | sort -n >out' 'step() { [ -s out ] || RUN | sort -n >out; }\nstep 2>&1 | tee -a log')
[ -z "${CONTROL:-}" ] || texts=('[ -s out ] || RUN 2>>log | sort -n >out')
for text in "${texts[@]}"; do
  rm -rf "$dir"/{cwd/*,job,go,waiting}; printf 'set -eo pipefail\n%b\n' "${text/RUN/$run}" >"$dir/script"; submit
  within 30 test -d ../waiting && within 30 worker 1 && kill -9 "$(worker 1)" && ends 60 $script || unsure "the job did not halt"
  again; ! is_half out || wrong+=" [$text]: $(wc -l <out)"
done
[ -z "$wrong" ] || bug "status 0, and of 60 lines:$wrong"
holds "no half of an output"
