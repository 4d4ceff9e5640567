# Makes two transactions in SQLite. In the midst of each it waits for a file in the directory that is its argument.
import os
import sqlite3
import sys
import time

base = sqlite3.connect("db", isolation_level=None)
for gate in "one", "two":
    base.execute("begin")
    base.execute("insert into t values (?)", (gate,))
    print("at", gate, file=sys.stderr, flush=True)
    while not os.path.exists(f"{sys.argv[1]}/{gate}"):
        time.sleep(0.02)
    base.execute("commit")
print(*(row[0] for row in base.execute("select * from t")))
