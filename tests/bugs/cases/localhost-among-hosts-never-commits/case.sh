# Class: broken promise
# Promise: docs/promises.md, `Finishes`.
# Shows: With `--hosts localhost,OTHER`, the other node looks for its second copy on its own loopback. The job runs and can never commit. It should be refused at the start, by
#   `doctor` too. Loopback beside another address of the same machine works, and must not be refused.
# Limit: 90
. "$here/../slow-link-false-out-of-memory/network.sh"
start_network 1
for port in 7740 7741; do
  nsenter -t $hub -n "$ts" node --listen 0.0.0.0:$port --key "$dir/key" --store "$dir/$port" --machine $port &
  within 10 at hub bash -c "exec 3<>/dev/tcp/127.0.0.1/$port" || unsure "a node did not start"
done
for verb in "run --job-dir $dir/job" doctor; do
  said=$(at hub "$ts" ${verb} --key "$dir/key" --hosts "localhost:7740,$hosts" $([ "$verb" = doctor ] || echo -- true) 2>&1); status=$?
  echo "$said"
  [[ $status != 0 && $said = *"on loopback"* ]] || bug "${verb%% *} accepted a node that the other cannot reach"
done
at hub "$ts" run --job-dir "$dir/job" --key "$dir/key" --hosts localhost:7740,10.9.0.254:7741 -- sleep 1000 &
within 30 checkpoint || bug "two nodes that can reach each other took no checkpoint"
holds "only the node that cannot be reached was refused"
