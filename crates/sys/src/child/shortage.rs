//! Sees each call by which a followed child finds no room on a disk.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use libc::*;
use procfs::process::{LimitValue, MMPermissions as Rights, MMapPath, Process};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, open, statx};
use serde::{Deserialize, Serialize};

use super::path_calls::read_word;
use crate::Disk;
use crate::fault::address_in;
use crate::process::status;
use crate::trace::{Call, Stop, Tracee};

/// No call moves more bytes than this.
const MOST_AT_ONCE: u64 = 0x7fff_f000;

#[derive(Serialize, Deserialize)]
pub enum Shortage {
    /// With the file's name, for people.
    On(Disk, String),
    /// The call had no open file to tell the disk by.
    Somewhere,
    /// From now on a write of its can fail with no call failing.
    Unseen,
}

/// The kernel may copy less than it was asked to for many reasons, and that does harm only if the
/// process does not go on. These are by the process, and the device and inode that it copied to.
#[derive(Default)]
pub struct Shortages(BTreeMap<(i32, u64, u64), Shortage>);

#[expect(non_upper_case_globals)]
impl Shortages {
    /// For every stop, with the `call` that begins there, and before any register is changed.
    pub fn note(&mut self, thread: Tracee, stop: &Stop, call: Option<Call>) -> Vec<Shortage> {
        match (stop, call) {
            (_, Some(Call::Native(SYS_io_setup, _))) => vec![Shortage::Unseen],
            (_, Some(Call::Native(SYS_exit_group, _))) if !self.0.is_empty() => {
                let pid = status(thread.0).map_or(thread.0, |it| it.tgid);
                self.0.extract_if(.., |key, _| key.0 == pid).map(|it| it.1).collect()
            }
            (Stop::Ended(_), _) => {
                self.0.retain(|key, _| key.0 != thread.0);
                Vec::new()
            }
            (Stop::AtCall, None) => Vec::from_iter(self.end_call(thread)),
            // So ends a store to a mapping, if its page gets no block.
            (Stop::Signalled(SIGBUS), _) => {
                let fault = thread.signal_info().ok().filter(|it| it.si_code == BUS_ADRERR);
                Vec::from_iter(fault.and_then(|it| behind(thread, address_in(&it).0, Rights::NONE)))
            }
            _ => Vec::new(),
        }
    }

    fn end_call(&mut self, thread: Tracee) -> Option<Shortage> {
        let it = thread.registers().ok()?;
        let (number, result) = (it.orig_rax as i64, it.rax as i64);
        let [a, b, c, d, e] = [it.rdi, it.rsi, it.rdx, it.r10, it.r8];
        let file = |fd| Descriptor(thread, fd as i32);
        let is_refused = [-ENOSPC, -EDQUOT].map(i64::from).contains(&result);
        let is_short = |len: u64| result >= 0 && (result as u64) < len.min(MOST_AT_ONCE);
        let vector_len = || {
            let each = (0..c.min(UIO_MAXIOV as u64)).map(|it| b.wrapping_add(16 * it + 8));
            each.flat_map(|it| read_word(thread.0, it)).fold(0, u64::saturating_add)
        };
        let (to, from, offset, len) = match number {
            // It was skipped, or has returned from a handler.
            ..0 => return None,
            // These mean a limit of the kernel's own.
            SYS_inotify_add_watch
            | SYS_fanotify_mark
            | SYS_epoll_ctl
            | SYS_shmget
            | SYS_semget
            | SYS_msgget
            | SYS_mq_open
            | SYS_clone
            | SYS_clone3
            | SYS_unshare
            | SYS_add_key
            | SYS_request_key
            | SYS_keyctl
            | SYS_bpf
            | SYS_perf_event_open => return None,
            SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 | SYS_sendfile
            | SYS_fallocate | SYS_ftruncate | SYS_fsync | SYS_fdatasync | SYS_ioctl
                if is_refused =>
            {
                return file(a).refusal();
            }
            SYS_copy_file_range | SYS_splice if is_refused => return file(c).refusal(),
            _ if is_refused => return Some(Shortage::Somewhere),
            SYS_write | SYS_pwrite64 if is_short(c) => return file(a).shortfall(),
            SYS_writev | SYS_pwritev | SYS_pwritev2 if is_short(vector_len()) => {
                return file(a).shortfall();
            }
            // The kernel's own store to a mapping raises no signal.
            SYS_read | SYS_pread64 if result == -i64::from(EFAULT) => {
                return behind(thread, b, Rights::WRITE);
            }
            SYS_sendfile if result >= 0 => (file(a), file(b), c, d),
            SYS_copy_file_range | SYS_splice if result >= 0 => (file(c), file(a), b, e),
            _ => return None,
        };
        let target = to.regular()?;
        let key = (status(thread.0).ok()?.tgid, target.dev(), target.ino());
        self.0.remove(&key);
        if is_short(len) && from.has_more(offset) {
            self.0.insert(key, to.shortfall()?);
        }
        None
    }
}

/// For a page that could not be had, though it was mapped with those `rights` and lies within its file.
fn behind(thread: Tracee, address: u64, rights: Rights) -> Option<Shortage> {
    let Ok(all) = Process::new(thread.0).and_then(|it| it.maps()) else {
        return Some(Shortage::Somewhere);
    };
    let map = all.into_iter().find(|it| (it.address.0..it.address.1).contains(&address))?;
    let MMapPath::Path(name) = map.pathname else { return None };
    let offset = map.offset + (address - map.address.0);
    let is_past_end = fs::metadata(&name).is_ok_and(|it| offset >= it.len());
    (map.perms.contains(rights) && !is_past_end).then(|| place(&name, &name))
}

fn place(path: &Path, name: &Path) -> Shortage {
    let file = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let disk = file.ok().and_then(|it| Disk::of(it).ok());
    disk.map_or(Shortage::Somewhere, |it| Shortage::On(it, name.display().to_string()))
}

struct Descriptor(Tracee, i32);

impl Descriptor {
    fn link(&self) -> String {
        format!("/proc/{}/fd/{}", self.0.0, self.1)
    }

    /// It asks no server.
    fn kind(&self) -> Option<FileType> {
        let status = statx(CWD, self.link(), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
        Some(FileType::from_raw_mode(status.stx_mode.into()))
    }

    fn regular(&self) -> Option<Metadata> {
        self.kind().filter(|it| it.is_file()).and_then(|_| fs::metadata(self.link()).ok())
    }

    fn place(&self) -> Shortage {
        place(self.link().as_ref(), &fs::read_link(self.link()).unwrap_or_default())
    }

    /// `None` for a device, such as `/dev/full`.
    fn refusal(&self) -> Option<Shortage> {
        self.kind().is_none_or(|it| it.is_file() || it.is_dir()).then(|| self.place())
    }

    /// For when it has taken only some bytes, as a pipe may, or a file at `ulimit -f`.
    fn shortfall(&self) -> Option<Shortage> {
        let len = self.regular()?.len();
        let limits = Process::new(self.0.0).and_then(|it| it.limits()).ok()?;
        match limits.max_file_size.soft_limit {
            LimitValue::Value(most) if len >= most => None,
            _ => Some(self.place()),
        }
    }

    /// Whether it goes on past its offset, or the one that is kept at that address.
    fn has_more(&self, address: u64) -> bool {
        let own_offset = || {
            let text = fs::read_to_string(format!("/proc/{}/fdinfo/{}", self.0.0, self.1)).ok()?;
            text.lines().next()?.strip_prefix("pos:\t")?.parse().ok()
        };
        let offset = if address == 0 { own_offset() } else { read_word(self.0.0, address).ok() };
        self.regular().is_some_and(|it| offset < Some(it.len()))
    }
}
