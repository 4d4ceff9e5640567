# Four rare calls differed from Linux

**Showed.** `mmap` of an appended file with mode 0444 failed; a deleted file could be linked after a recovery; `rename` gave its second
path's error; and `munmap` cleared a set-group-ID bit.

**Cause.** The file was opened again by its mode; it was made again with `O_TMPFILE`; both paths were walked before the kernel saw the
first; and stores are saved by `write`.

**Fix.** It is opened again as its owner; `O_EXCL` is added unless it never had a name; the first path is tried when the second fails, for
`link` too; and the mode is put back.

**Test.** `tests/bugs/cases/file-calls-differ-from-linux`.
