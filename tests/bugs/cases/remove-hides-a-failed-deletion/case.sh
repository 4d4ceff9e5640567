# Class: broken-promise
# Needs: strace
# Promise: a command succeeds only if it did what it says.
# Happens: The disk fails as `remove` deletes a segment in the job's directory. It gives 0 in silence, and has removed the record, so it cannot be given again.
# Control: The disk does not fail.
needs strace
. "$here/turns.sh"
begin 'meet one'; save_at one; stop
segment=$(find ../job/node-* -mindepth 2 -type f -size +8k -printf '%f\n' | head -n 1)
[ -n "$segment" ] || unsure "the job has no segment"
fault=(-e inject=unlinkat:error=EIO); [ -z "${CONTROL:-}" ] || fault=()
strace -f -o ../calls -e trace=unlinkat -P "$segment" "${fault[@]}" "$ts" remove "$dir/job" 2>../said; status=$?
cat ../said ../calls
[ -n "${CONTROL:-}" ] || grep -q INJECTED ../calls || unsure "no deletion failed"
if [ -e ../job ]; then
  [ $status = 125 ] && grep -q 'Input/output error' ../said || bug "status $status, and it left $(find ../job -type f | wc -l) files"
  "$ts" remove "$dir/job" && [ ! -e ../job ] || bug "it cannot be given again"
fi
holds "it said that it had failed, and could be given again"
