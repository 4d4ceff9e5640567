# Class: wrong-answer
# Promise: `clock`: the job's clock is not turned back between nodes
# Happens: A thread reads the counter by code that it has generated, while it is moved between two machines. Its time goes back.
# Cause: Only the code of mapped files is searched for those instructions.
# Control: both nodes are this machine.
needs_root; needs unshare
build job -include "$here/generated.h"; build machine
start_daemons 1
ports[1]=$(free_port)
cat /proc/sys/kernel/random/uuid >"$dir/boot"
cat >"$dir/elsewhere" <<END
#!/bin/sh
exec unshare -m sh -ec 'mount --bind $dir/boot /proc/sys/kernel/random/boot_id; exec "\$@"' - "$dir/machine" "$ts" "\$@"
END
chmod +x "$dir/elsewhere"
if [ -n "${CONTROL:-}" ]; then start_daemon 1; else ts=$dir/elsewhere start_daemon 1; fi
said=$(timeout 60 "$ts" run --hosts "$hosts,127.0.0.1:${ports[1]}" --key "$dir/key" --checkpoint-every never --placement spread --migrate-every 50ms -- "$dir/job")
case $?:$said in 0:right) holds "the counter kept pace with the clock" ;; 0:*) bug "$said" ;; *) unsure "the job failed" ;; esac
