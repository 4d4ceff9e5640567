needs etcd
start_etcd() {
  etcd --data-dir "$dir/etcd" --listen-client-urls "http://127.0.0.1:$eport" --advertise-client-urls "http://127.0.0.1:$eport" \
    --listen-peer-urls "http://127.0.0.1:$pport" --initial-advertise-peer-urls "http://127.0.0.1:$pport" \
    --initial-cluster "default=http://127.0.0.1:$pport" "$@" >>"$dir/etcd.log" 2>&1 &
  etcd=$!
  within 20 grep -q "ready to serve client requests" "$dir/etcd.log" || unsure "etcd did not start"
}
eport=$(free_port) pport=$(free_port)
# ask_etcd METHOD JSON
ask_etcd() {
  python3 -c 'import http.client, sys
line = http.client.HTTPConnection("127.0.0.1", sys.argv[1])
line.request("POST", "/v3/kv/" + sys.argv[2], sys.argv[3])
sys.exit(line.getresponse().status != 200)' "$eport" "$@"
}
