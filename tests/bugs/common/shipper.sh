# A job that puts results in outbox/, and a shipper that takes each away, a little behind it, and notes it in shipped.
needs python3
build producer
mkdir outbox
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/producer" >"$dir/out" 2>"$dir/err" &
job=$!
python3 -c '
import os, time
shipped = open("shipped", "a", 1)
while True:
    names = sorted((it for it in os.listdir("outbox") if it.isdigit()), key=int)
    for name in names if os.path.exists("../end") else names[:1]:
        try: os.rename("outbox/" + name, "taken")
        except FileNotFoundError: continue
        shipped.write(open("taken").read())
        os.remove("taken")
    time.sleep(.02)' &
within 30 test -e outbox/300 || unsure "the job did not start"
