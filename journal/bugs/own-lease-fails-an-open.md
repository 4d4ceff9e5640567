# An open failed because of our own lease

To learn whether anybody has a file open to write, the origin takes a read lease for an instant. An open with `O_NONBLOCK` in that instant fails with `EAGAIN`.

The program's open is now tried again while no such lease can be taken. Another process's open can still fail so.
