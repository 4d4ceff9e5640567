#!/usr/bin/python3
"""Commits to two SQLite databases until the file that is named appears, and checks them as it goes.

One has a rollback journal, and the other a write-ahead log with its shared mapping. Each round's
rows are fresh randomness, so a row that survives from an attempt that was rolled back shows. It
reports as the ledger does (see output.c), and takes its -kMIB after the file.
"""
import os
import sqlite3
import sys
import time

KEPT_ROUNDS = 40
MODES = "delete", "wal"
FNV_START = 0xCBF29CE484222325


class Output:
    def __init__(self):
        self.journal, self.lines, self.chain = open("journal", "xb", buffering=0), 0, FNV_START

    def publish(self, text):
        body = f"{self.lines} {text}".encode()
        for byte in body:
            self.chain = (self.chain ^ byte) * 0x100000001B3 % 2**64
        for fd in self.journal.fileno(), 1:
            os.write(fd, b"%s %016x\n" % (body, self.chain))
        os.write(2, b"ledger at %d %016x\n" % (self.lines, self.chain))
        self.lines += 1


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


kept = b"k" * (int(sys.argv[2][2:]) << 20 if sys.argv[2:] else 0)
output, databases, rows, number = Output(), [connect(mode) for mode in MODES], {}, 0
while not os.path.exists(sys.argv[1]):
    rows[number] = os.urandom(16 + number * 997 % 9000)
    rows.pop(number - KEPT_ROUNDS, None)
    for database in databases:
        with database:
            database.execute("insert into rounds values(?, ?)", (number, rows[number]))
            database.execute("delete from rounds where number <= ?", (number - KEPT_ROUNDS,))
        check(database, rows)
    output.publish(rows[number][:8].hex())
    number += 1
    time.sleep(0.01)
for mode, database in zip(MODES, databases):
    database.close()
    database = sqlite3.connect(f"{mode}.db")
    check(database, rows)
    database.close()
    os.remove(f"{mode}.db")
if kept.strip(b"k"):
    sys.exit("ledger broken: the kept memory has changed")
output.publish("end")
