"""Runs its arguments on the SQLite database db, in order. "meet X" says X, and waits for ../signs/X."""

import os
import sqlite3
import sys
import time

db = None
for step in sys.argv[1:]:
    if step.startswith("meet "):
        print(step[5:], file=sys.stderr)
        while not os.path.exists("../signs/" + step[5:]):
            time.sleep(0.02)
    elif db and step == "close":
        db.close()
        db = None
    else:
        db = db or sqlite3.connect("db", isolation_level=None)
        db.execute(step).fetchall()
