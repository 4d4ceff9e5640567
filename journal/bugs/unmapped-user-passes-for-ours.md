# An unmapped user passed for ours

**Showed.** With the launcher as 65534 in a user namespace, another user got a line, and was obeyed on the control socket.

**Cause.** The kernel shows every user whom the namespace does not map under that same id.

**Fix.** `ours::is_peer` trusts no peer under that id in such a namespace. For a file the kernel is asked, since only its owner may open it with
`O_NOATIME`. The control socket has mode 0600.

**Test.** `tests/bugs/cases/unmapped-user-passes-for-ours`.

**Cost.** Under that id there are no lines, and `--container` is refused.
