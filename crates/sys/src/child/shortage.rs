//! Sees each call by which a followed child finds no room on a disk.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use libc::*;
use procfs::process::{LimitValue, MMPermissions as Rights, MMapPath, Process};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, open, statfs, statx};
use serde::{Deserialize, Serialize};

use super::path_calls::read_word;
use crate::Disk;
use crate::fault::address_in;
use crate::process::status;
use crate::trace::{Call, Stop, Tracee};

/// No call moves more bytes than this.
const MOST_AT_ONCE: u64 = 0x7fff_f000;
/// How the mappings of plain memory are named.
const MEMORY: [&[u8]; 4] = [b"/dev/zero", b"/memfd:", b"/SYSV", b"/anon_hugepage"];

#[derive(Serialize, Deserialize)]
pub enum Shortage {
    /// With the file's name, for people.
    On(Disk, String),
    /// The call had no open file to tell the disk by.
    Somewhere,
    /// From now on a write of its can fail with no call failing.
    Unseen,
}

#[derive(Default)]
pub struct Shortages {
    /// A copy, or a read of a stream, may be short for many reasons. That does harm only if the
    /// process does not go on with it. By the process, and the descriptor that it reads.
    unfinished: BTreeMap<(i32, i32), Vec<Shortage>>,
    /// No process has had a shared mapping that it could write outside these addresses.
    mapped: Option<Range<u64>>,
}

#[expect(non_upper_case_globals)]
impl Shortages {
    /// For every stop, with the `call` that begins there, and before any register is changed.
    pub fn note(&mut self, thread: Tracee, stop: &Stop, call: Option<Call>) -> Vec<Shortage> {
        match (stop, call) {
            (_, Some(Call::Native(SYS_io_setup, _))) => vec![Shortage::Unseen],
            (Stop::AtCall, None) => self.end_call(thread).unwrap_or_default(),
            // So ends a store to a mapping, if its page gets no block.
            (Stop::Signalled(SIGBUS), _) => match thread.signal_info() {
                Ok(it) if it.si_code == BUS_ADRERR => behind(thread, &[span(address_in(&it).0, 1)]),
                _ => Vec::new(),
            },
            _ if self.unfinished.is_empty() => Vec::new(),
            (Stop::Ended(_), _) => self.give_up(thread.0),
            (Stop::Signalled(SIGABRT), _) | (_, Some(Call::Native(SYS_exit_group, _))) => {
                self.give_up(process_of(thread))
            }
            (_, Some(Call::Native(number, arguments))) => {
                source_of(number, arguments)
                    .map(|fd| self.unfinished.remove(&(process_of(thread), fd)));
                Vec::new()
            }
            _ => Vec::new(),
        }
    }

    fn give_up(&mut self, process: i32) -> Vec<Shortage> {
        self.unfinished.extract_if(.., |key, _| key.0 == process).flat_map(|it| it.1).collect()
    }

    fn end_call(&mut self, thread: Tracee) -> Option<Vec<Shortage>> {
        let it = thread.registers().ok()?;
        let (number, result) = (it.orig_rax as i64, it.rax as i64);
        let arguments @ [a, b, c, d, e, _] = [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9];
        let file = |fd| Descriptor(thread, fd as i32);
        let is_refused = [-ENOSPC, -EDQUOT].map(i64::from).contains(&result);
        let is_short = |len: u64| (result as u64) < len.min(MOST_AT_ONCE);
        let vector = |at: u64, count: u64| {
            let word = |at| read_word(thread.0, at).unwrap_or(0);
            let each = (0..count.min(UIO_MAXIOV as u64)).map(|it| at.wrapping_add(16 * it));
            Vec::from_iter(each.map(|it| span(word(it), word(it.wrapping_add(8)))))
        };
        let found = match number {
            // It was skipped, or has returned from a handler.
            _ if number < 0 => None,
            // The kernel's own use of a mapping raises no signal.
            _ if result == -i64::from(EFAULT) => return Some(behind(thread, &[span(0, u64::MAX)])),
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
            | SYS_perf_event_open => None,
            SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 | SYS_sendfile
            | SYS_fallocate | SYS_ftruncate | SYS_fsync | SYS_fdatasync | SYS_ioctl
                if is_refused =>
            {
                file(a).refusal()
            }
            SYS_copy_file_range | SYS_splice if is_refused => file(c).refusal(),
            _ if is_refused => Some(Shortage::Somewhere),
            _ if result <= 0 => None,
            SYS_write | SYS_pwrite64 if is_short(c) => file(a).shortfall(),
            SYS_writev | SYS_pwritev | SYS_pwritev2 if is_short(len_of(&vector(b, c))) => {
                file(a).shortfall()
            }
            SYS_sendfile if is_short(d) => self.note_copy(file(b), c, file(a)),
            SYS_copy_file_range | SYS_splice if is_short(e) => self.note_copy(file(a), b, file(c)),
            SYS_mmap if d as i32 & (MAP_SHARED | MAP_ANONYMOUS) == MAP_SHARED => {
                file(e).is_writable().then(|| self.note_mapping(span(result as u64, b)));
                None
            }
            _ if self.mapped.is_none() => None,
            SYS_mremap => {
                self.may_be_mapped(&span(a, 1)).then(|| self.note_mapping(span(result as u64, c)));
                None
            }
            _ => {
                let word = |at: u64| read_word(thread.0, b.wrapping_add(at)).unwrap_or(0);
                let buffers = match number {
                    SYS_read | SYS_pread64 | SYS_recvfrom => vec![span(b, c)],
                    SYS_readv | SYS_preadv | SYS_preadv2 | SYS_vmsplice => vector(b, c),
                    SYS_recvmsg => vector(word(16), word(24)),
                    SYS_getrandom => vec![span(a, b)],
                    _ => return None,
                };
                let has_offset = [SYS_pread64, SYS_preadv, SYS_preadv2].contains(&number);
                let offset = (has_offset && d as i64 >= 0).then(|| d + result as u64);
                let from = Descriptor(thread, source_of(number, arguments)?);
                return is_short(len_of(&buffers))
                    .then(|| self.note_short_read(from, offset, buffers))?;
            }
        };
        Some(Vec::from_iter(found))
    }

    fn note_mapping(&mut self, new: Range<u64>) {
        let all = self.mapped.get_or_insert(new.clone());
        *all = all.start.min(new.start)..all.end.max(new.end);
    }

    fn may_be_mapped(&self, buffer: &Range<u64>) -> bool {
        self.mapped.as_ref().is_some_and(|it| it.start < buffer.end && buffer.start < it.end)
    }

    /// `address` is where the call keeps its offset, if it has one.
    fn note_copy(&mut self, from: Descriptor, address: u64, to: Descriptor) -> Option<Shortage> {
        to.regular()?;
        let offset = (address != 0).then(|| read_word(from.0.0, address).ok()).flatten();
        // A signal cuts it short too, and may end the process.
        let own = status(from.0.0).ok().filter(|it| (it.sigpnd | it.shdpnd) & !it.sigblk == 0)?;
        if from.regular().is_none() || from.has_more(offset) {
            self.unfinished.insert((own.tgid, from.1), vec![to.shortfall()?]);
        }
        None
    }

    /// It stops at a page of a mapping that gets no block.
    fn note_short_read(
        &mut self,
        from: Descriptor,
        offset: Option<u64>,
        buffers: Vec<Range<u64>>,
    ) -> Option<Vec<Shortage>> {
        buffers.iter().find(|it| self.may_be_mapped(it))?;
        if from.regular().is_some() {
            return from.has_more(offset).then(|| behind(from.0, &buffers));
        }
        let found = Some(behind(from.0, &buffers)).filter(|it| !it.is_empty())?;
        self.unfinished.insert((process_of(from.0), from.1), found);
        None
    }
}

/// The descriptor that a call takes bytes from.
#[expect(non_upper_case_globals)]
fn source_of(number: i64, [a, b, ..]: [u64; 6]) -> Option<i32> {
    match number {
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_recvfrom
        | SYS_recvmsg | SYS_vmsplice | SYS_copy_file_range | SYS_splice => Some(a as i32),
        SYS_sendfile => Some(b as i32),
        SYS_getrandom => Some(-1),
        _ => None,
    }
}

fn process_of(thread: Tracee) -> i32 {
    status(thread.0).map_or(thread.0, |it| it.tgid)
}

fn span(start: u64, len: u64) -> Range<u64> {
    start..start.saturating_add(len)
}

fn len_of(buffers: &[Range<u64>]) -> u64 {
    buffers.iter().map(|it| it.end - it.start).fold(0, u64::saturating_add)
}

/// The files that are mapped at those addresses, if the use of a page there may need a block.
fn behind(thread: Tracee, spans: &[Range<u64>]) -> Vec<Shortage> {
    let Ok(all) = Process::new(thread.0).and_then(|it| it.maps()) else {
        return vec![Shortage::Somewhere];
    };
    let judge = |map: procfs::process::MemoryMap| {
        let (MMapPath::Path(name), (start, end)) = (map.pathname, map.address) else { return None };
        let first = spans.iter().find(|it| it.start < end && start < it.end)?.start.max(start);
        let status = || fs::metadata(&name);
        // There even a read fills a hole.
        let is_sparse_memory = || {
            statfs(&name).is_ok_and(|it| it.f_type == TMPFS_MAGIC)
                && status().is_ok_and(|it| it.blocks() * 512 < it.len())
        };
        let needs_room = (map.perms.contains(Rights::SHARED | Rights::WRITE) || is_sparse_memory())
            && !MEMORY.iter().any(|it| name.as_os_str().as_bytes().starts_with(it))
            && !status().is_ok_and(|it| map.offset + (first - start) >= it.len());
        needs_room.then(|| place(&name, &name))
    };
    all.into_iter().filter_map(judge).collect()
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

    /// A link's own mode says how its file was opened.
    fn is_writable(&self) -> bool {
        fs::symlink_metadata(self.link()).map_or(true, |it| it.mode() & S_IWUSR != 0)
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

    /// Whether it goes on past that offset, or else its own. A file of sysfs claims a length that it lacks.
    fn has_more(&self, offset: Option<u64>) -> bool {
        let own_offset = || {
            let text = fs::read_to_string(format!("/proc/{}/fdinfo/{}", self.0.0, self.1)).ok()?;
            text.lines().next()?.strip_prefix("pos:\t")?.parse().ok()
        };
        self.regular().is_some_and(|it| offset.or_else(own_offset) < Some(it.len()))
            && !statfs(self.link()).is_ok_and(|it| it.f_type == SYSFS_MAGIC)
    }
}
