"""Commits to two SQLite databases until the file that is named appears, and checks them as it goes.

One has a rollback journal, and the other a write-ahead log with its shared mapping. Each round's
rows are fresh randomness, so a row that survives from an attempt that was rolled back shows.
"""
import os
import sqlite3
import sys
import time

KEPT_ROUNDS = 40


def connect(mode):
    database = sqlite3.connect(f"{mode}.db")
    database.execute(f"pragma journal_mode={mode}")
    database.execute("pragma synchronous=off")
    database.execute("pragma wal_autocheckpoint=50")
    database.execute("create table rounds(number integer primary key, noise blob unique)")
    return database


def check(database, rows):
    found = dict(database.execute("select * from rounds"))
    if found != rows or database.execute("pragma integrity_check").fetchall() != [("ok",)]:
        sys.exit("ledger broken: a database is not as it was left")


databases, rows, number = [connect("delete"), connect("wal")], {}, 0
while not os.path.exists(sys.argv[1]):
    rows[number] = os.urandom(16 + number * 997 % 9000)
    rows.pop(number - KEPT_ROUNDS, None)
    for database in databases:
        with database:
            database.execute("insert into rounds values(?, ?)", (number, rows[number]))
            database.execute("delete from rounds where number <= ?", (number - KEPT_ROUNDS,))
        check(database, rows)
    print(number, flush=True)
    number += 1
    time.sleep(0.01)
