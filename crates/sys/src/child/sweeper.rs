//! Removes a file once this process has ended in any way, unless its whole machine has.

use std::ffi::{CStr, CString};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::{fs, io, ptr};

use super::{fork_helper, kill, reap};

/// A shell, so that it does not die with all processes of our name. In its pause, a machine that is
/// going down kills it too.
const SCRIPT: &CStr = c"read _; sleep 1; rm -f \"$FILE\"";

pub struct Sweeper {
    pid: i32,
    file: PathBuf,
    _lifeline: UnixStream,
}

impl Sweeper {
    /// The path is absolute.
    pub fn new(file: &Path) -> io::Result<Sweeper> {
        let variable = CString::new([b"FILE=", file.as_os_str().as_bytes()].concat())?;
        let (pid, _lifeline) = fork_helper(|lifeline| {
            let words = [c"sh".as_ptr(), c"-c".as_ptr(), SCRIPT.as_ptr(), ptr::null()];
            let variables = [variable.as_ptr(), ptr::null()];
            // SAFETY: both lists are of strings that outlive the call, and end with a null pointer.
            unsafe {
                libc::setpgid(0, 0);
                libc::chdir(c"/".as_ptr());
                libc::dup2(lifeline.as_raw_fd(), libc::STDIN_FILENO);
                libc::execve(c"/bin/sh".as_ptr(), words.as_ptr(), variables.as_ptr());
            }
            Err(io::Error::last_os_error())
        })?;
        Ok(Sweeper { pid, file: file.into(), _lifeline })
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.file);
        if kill(self.pid, libc::SIGKILL).is_ok() {
            reap(self.pid);
        }
    }
}
