//! Shows a command's processes the launcher under the pid that the program has.
//!
//! An adopted program keeps its pid, and a proxy holds that and passes signals on. But the program's
//! files and directory are under the launcher's pid in `/proc`, so such paths are led there.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use libc::user_regs_struct;

use super::path_calls::{Sighting, Use, read_text};
use crate::process::Stat;
use crate::trace::{Call, Tracee};

/// Below its stack pointer, a function may keep so many bytes.
const RED_ZONE: u64 = 128;

pub struct Alias {
    known: i32,
    real: i32,
    /// The threads whose calls have other paths for now, with their own registers.
    diverted: BTreeMap<Tracee, user_regs_struct>,
}

impl Alias {
    /// `None` if the two are the same.
    pub fn new(known: i32, real: i32) -> Option<Alias> {
        (known != real).then(|| Alias { known, real, diverted: BTreeMap::new() })
    }

    /// For a thread that is about to make this call, on these paths.
    pub fn begin_call(&mut self, thread: Tracee, call: Call, seen: &[Sighting]) {
        let theirs = format!("/proc/{}", self.known);
        if let Call::Native(libc::SYS_getppid, _) = call {
            if Stat::of(thread.0).is_some_and(|it| it.relatives()[0] == self.real) {
                let _ = thread.skip_call(self.known);
            }
        } else if seen
            .iter()
            .any(|it| it.usage != Use::List && Path::new(&it.path).starts_with(&theirs))
        {
            self.divert(thread, &theirs);
        }
    }

    fn divert(&mut self, thread: Tracee, theirs: &str) -> Option<()> {
        let own = thread.registers().ok()?;
        let memory = File::options().write(true).open(format!("/proc/{}/mem", thread.0)).ok()?;
        let (mut new, mut top) = (own, own.rsp - RED_ZONE);
        // The calls take their paths in these. The first of a `symlink` is only its text.
        let is_link = [libc::SYS_symlink, libc::SYS_symlinkat].contains(&(own.orig_rax as i64));
        let is_query =
            [libc::SYS_readlink, libc::SYS_stat, libc::SYS_lstat].contains(&(own.orig_rax as i64));
        let is_pair = [libc::SYS_linkat, libc::SYS_renameat, libc::SYS_renameat2]
            .contains(&(own.orig_rax as i64));
        let paths = [(&mut new.rdi, !is_link), (&mut new.rsi, !is_query), (&mut new.r10, is_pair)];
        for (register, _) in paths.into_iter().filter(|it| it.1) {
            let Ok(Some(path)) = read_text(thread.0, *register) else { continue };
            let Some(rest) = path.as_os_str().as_bytes().strip_prefix(theirs.as_bytes()) else {
                continue;
            };
            if matches!(rest.first(), None | Some(b'/')) {
                let text = [format!("/proc/{}", self.real).as_bytes(), rest, b"\0"].concat();
                top -= text.len() as u64;
                memory.write_all_at(&text, top).ok()?;
                *register = top;
            }
        }
        self.diverted.insert(thread, own);
        thread.set_registers(new).ok()
    }

    /// For each stop of any thread. Only at a call's end does it have its old program still.
    pub fn note_stop(&mut self, thread: Tracee, is_at_call: bool) {
        if let Some(user_regs_struct { rdi, rsi, r10, .. }) = self.diverted.remove(&thread)
            && is_at_call
        {
            let _ = thread
                .registers()
                .and_then(|it| thread.set_registers(user_regs_struct { rdi, rsi, r10, ..it }));
        }
    }
}
