# Class: broken-promise
# Needs: plain use
# Promise: `stop`: no work is lost if there is time, and the signal cannot have killed a child or a writer.
# Happens: As stop-beside-a-shipper-loses-its-work, but the job is still making results, and the shipper was at work during the last checkpoint too.
# Cause: A commit passed over a file that had been shipped since it was saved, if a new one had its inode's number. So the stop knew of no copy.
# Control: The shipper.
# Found by: the model that fixed stop-beside-a-shipper-loses-its-work, trying that fix under load
. "$here/shipper.sh"
within 20 test -s shipped || unsure "the shipper did not start"
[ -z "${CONTROL:-}" ] || kill $!
checkpoint || unsure "no checkpoint"
# Longer than a signal is allowed to take to reach everybody.
sleep 1.5
kill $job; ends 40 $job && [ $status = 143 ] || unsure "the job did not stop"
cat "$dir/err"
grep -q 'is lost' "$dir/err" && bug "the stop took no checkpoint, and lost its work"
holds "the stop kept its work"
