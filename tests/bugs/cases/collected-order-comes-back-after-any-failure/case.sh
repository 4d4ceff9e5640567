# Class: lost-job
# Promise: `finishes`, `files`
# Shows: as `collected-order-that-the-job-has-just-moved-loses-the-job`, but the launcher is lost, and then a worker. Each order must come back with its
#   content and mode, also one that was read before the checkpoint. One that others have only edited must stay as they left it.
# Limit: 150
. "$here/turns.sh"
mkdir todo served; echo 1 >todo/1; echo 20 >todo/2; echo 300 >todo/3; chmod 640 todo/1
begin 'load todo/2' 'meet one' 'load todo/1' 'load todo/2' 'mv todo/1 served/1' 'mv todo/2 served/2' 'mv todo/3 served/3' 'meet two' print
save_at one; pass one; at two
[ "$(stat -c %h served/1)" = 1 ] || bug "a moved file has a link of ours"
rm served/1 served/2; echo 400 >served/3
kill_launcher; : >"$dir/err"; resume
within 60 eval 'has_said two || gone $job' && has_said two || bug "resume did not go on: $(tail -n 1 "$dir/err")"
rm served/1
kill_worker; pass two
ends 40 $job || unsure "the job did not end"
seen="$status $(cat "$dir/out" served/? | xargs) $(stat -c %a served/1)"
[ "$seen" = "0 41 1 20 400 640" ] || bug "the status, sum, orders and mode are $seen: $(tail -n 1 "$dir/err")"
holds "each order came back"
