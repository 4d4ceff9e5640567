//! Calls on descriptors and paths.
//!
//! Flags, modes and commands keep Linux's numbers, and the origin's kernel judges them.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_types::{Addr, FileId, FileVersion, JobTime, Span};

use super::{
    Accepted, Copies, DirectAccess, Entry, EpollEvent, Image, Incoming, NewMapping, Occasion,
    Overlap, RangeLock, SocketCall, Status, Survey, TimerReading, TimerSetting, Timestamp,
};
use crate::Errno;

/// The most file data in one message.
pub const CHUNK: u64 = 1 << 20;

/// A descriptor by the guest's number, which is not the launcher's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fd(pub i32);

impl Fd {
    pub const CWD: Fd = Fd(libc::AT_FDCWD);
}

/// Where the bytes of a read are, for a node that may see the file itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Located {
    pub path: ByteBuf,
    pub version: FileVersion,
    pub range: Range<u64>,
    /// The first few of them, as a last check.
    pub sample: ByteBuf,
}

/// The file that a call is about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subject {
    Open(Fd),
    /// `follow` says what to do if the last part of the path is a symbolic link.
    Named {
        path: Path,
        follow: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Path {
    /// Where a relative path starts.
    pub from: Fd,
    pub text: ByteBuf,
}

impl Path {
    pub fn new(from: Fd, text: impl Into<Vec<u8>>) -> Path {
        Path { from, text: ByteBuf::from(text) }
    }
}

/// Where a read or a write happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Position {
    /// At the descriptor's offset, which moves.
    Current,
    At(u64),
}

/// Each says which [`FileReply`] it gets on success, unless that is `Number(0)`.
#[derive(Debug, Serialize, Deserialize)]
#[rustfmt::skip]
pub enum FileCall {
    // Descriptors. Those that make one get its `Number`, and those that make two a `Pair`.
    Open { path: Path, flags: u32, mode: u32 },
    Pipe { flags: u32 },
    NewSocket { family: i32, kind: u32, protocol: i32 },
    SocketPair { kind: u32 },
    EventCounter { initial: u32, flags: u32 },
    Timer { is_realtime: bool, flags: u32 },
    /// Gets the old `TimerReading`.
    SwapTimer { fd: Fd, new: Option<TimerSetting> },
    MemoryFile { name: ByteBuf, flags: u32 },
    Epoll { close_on_exec: bool },
    /// To the lowest free number from `lowest` up.
    Duplicate { fd: Fd, lowest: u32, close_on_exec: bool },
    DuplicateOnto { fd: Fd, onto: Fd, close_on_exec: bool },
    Close(Fd),
    CloseRange { first: u32, last: u32, only_on_exec: bool, unshare: bool },
    /// An `fcntl` whose argument and result are both numbers.
    Control { fd: Fd, command: i32, argument: u32 },
    /// An `ioctl` whose argument points at plain bytes. Gets them back as `Bytes`.
    Device { fd: Fd, request: u32, argument: ByteBuf },
    /// An `fcntl` on a `struct flock`. Gets `Lock`.
    LockRange { fd: Fd, command: i32, lock: RangeLock },
    LockFile { fd: Fd, operation: i32 },
    Socket(Fd, SocketCall),

    // Data. A transfer of more than a chunk is one step for the descriptor's offset.
    /// Gets `Data`, or `Located`.
    Read { fd: Fd, at: Position, len: u64 },
    /// The next chunk of this thread's last `Read`. Gets `Data`.
    ReadMore,
    /// The transfer that was cut short will not go on.
    GiveUp,
    /// Must follow `Located`, with how many bytes the node has got. Gets `Data`, for the rest.
    ReadLocated { done: u64 },
    /// Gives back the end of this thread's last `Read`, which did not fit in the guest's memory.
    Unread { fd: Fd, at: Position, bytes: ByteBuf },
    /// `bytes` are the first of `total`. Gets `Written`.
    Write { fd: Fd, at: Position, bytes: ByteBuf, total: u64 },
    /// The next chunk of this thread's last `Write`; an empty one ends it early. Gets `Written`.
    WriteMore(ByteBuf),
    /// Gets the new offset's `Number`.
    Seek { fd: Fd, offset: i64, whence: i32 },
    /// `sendfile`, or else `copy_file_range`. Gets the `Number` of bytes.
    Copy { from: (Fd, Option<u64>), to: (Fd, Option<u64>), len: u64, send: bool },
    Sync { fd: Fd, data_only: bool },
    /// Every file system, or the one that holds this file.
    SyncDisks { only_of: Option<Fd> },
    Advise { fd: Fd, offset: u64, len: u64, advice: i32 },

    // Waiting.
    /// Takes the `POLL*` events wanted of each descriptor. Gets `Events`.
    Poll { watched: Vec<(Fd, u16)>, timeout: Option<Duration> },
    EpollControl { epoll: Fd, operation: i32, fd: Fd, event: EpollEvent },
    /// Gets `EpollEvents`.
    EpollWait { epoll: Fd, most: u32, timeout: Option<Duration> },

    // Looking.
    /// Gets `Status`.
    Status(Subject),
    /// Gets `FileSystem`.
    FileSystem(Subject),
    Access { subject: Subject, mode: u32, effective: bool },
    /// Gets `Bytes`.
    ReadLink(Subject),
    /// Gets as many `Entries` as `getdents64` would fit in `room` bytes.
    List { fd: Fd, room: u32 },
    /// One extended attribute, or else the names of all. Gets `Bytes`.
    Attribute { subject: Subject, name: Option<ByteBuf> },

    Change(Change),

    // The process.
    ChangeDirectory(Subject),
    /// Gets `Bytes`.
    WorkingDirectory,
    /// Gets the old mask's `Number`.
    SetUmask(u32),
    /// Says what `/proc/self` should show from now on.
    Loaded(Image),

    // Mappings.
    /// Gets `Mappable`, or the error that `mmap` would give for this descriptor.
    Map { fd: Fd, shared: bool, write: bool, len: u64 },
    /// Follows every change to the mappings of files. Gets the `Number` 1 if a sweep is due.
    Remapped { made: Option<NewMapping>, gone: Vec<(FileId, Span)> },
    /// A private mapping of the file is about to become writable.
    WillCopy(FileId),
    /// Gets `Bytes`, which are short at the end of the file. Pages that `will_be_saved` are
    /// remembered, so that the program's changes to them can be told from those of others.
    /// A mapping that `is_shared` may get `IsDirect` instead.
    ReadMapped { file: FileId, offset: u64, len: u64, is_shared: bool, will_be_saved: bool },
    /// Gets `Accessed`, or `IsDirect` if the file is not.
    AccessMapped { file: FileId, offset: u64, access: DirectAccess },
    /// Lets a direct file's mappings be copies, unless others may want it. If they `must` be, only
    /// a process that has it mapped is in the way. The caller has its turn. Gets `IsDirect`.
    ReviewDirect { file: FileId, must_copy: bool },
    /// Gets `Files`.
    ListCopies(Copies),
    /// No node has a page of its shared mappings, and no thread runs.
    MakeDirect(FileId),
    /// The same is true, so whatever is read of it from now on is fresh.
    NoteDropped(FileId),
    /// The same, but only of the mappings that can be stored to.
    NoteStoresDropped(FileId),
    /// Whether the caller has saved the copies for the call that it is making.
    NoteSaved(bool),
    /// Writes what the program has changed in these pages, and never extends the file.
    WriteMapped { file: FileId, offset: u64, bytes: ByteBuf, occasion: Occasion },
    /// The pages with these bytes are given up. The job halts if another process has changed one.
    ForgetMapped(FileId, Range<u64>),
    /// Gets the `Number` of bytes in the file.
    MappedLen(FileId),
    SyncMapped(FileId),
    /// The caller has its turn, and is about to list every mapping.
    BeginSweep,
    /// These files were in that list. Any other is closed, unless a thread is about to map it.
    EndSweep(Vec<FileId>),
    /// Gets the mapped `Files` that other processes have changed.
    ListChanged,
    /// The same, from a thread that is alone, and will drop their shared copies.
    TakeChanged,
    /// Gets the `Files` whose private mappings the caller must bring up to date, in its turn.
    TakeBehind,
    /// It has found none of this file.
    NoteNotPrivate(FileId),
    /// The caller could not be alone, and wants its errand again.
    ReadFilesLater,
}

/// What the origin asked for when it handed a call back.
#[derive(Debug, Serialize, Deserialize)]
pub enum Prerequisite {
    /// Answers [`FileReply::Overlaps`]: that part of the file is now up to date.
    Settled(Overlap),
    /// Answers [`FileReply::NeedsSurvey`].
    Surveyed(Survey),
    /// It goes on with a transfer that was [cut short](FileCall::is_cut_short), and so with that
    /// one's file. The deadline answers [`FileReply::Paused`]. `is_rest` says that some bytes have gone.
    Resumed { deadline: Option<JobTime>, is_rest: bool },
}

impl FileCall {
    /// The descriptors of a call that may wait, and keeps its files meanwhile. `poll` does not: Linux
    /// looks its numbers up again whenever it wakes.
    pub fn waits_on(&self) -> Vec<Fd> {
        match *self {
            FileCall::Read { fd, .. }
            | FileCall::Write { fd, .. }
            | FileCall::Socket(fd, _)
            | FileCall::LockFile { fd, .. }
            | FileCall::LockRange { fd, .. }
            | FileCall::EpollWait { epoll: fd, .. } => vec![fd],
            FileCall::Copy { from, to, send: true, .. } => vec![from.0, to.0],
            _ => Vec::new(),
        }
    }

    /// Tells from a transfer's reply, or the lack of one, whether its system call may come back.
    /// The origin then keeps the files for that thread, whatever becomes of their numbers.
    pub fn is_cut_short(&self) -> impl Fn(Option<&FileReply>) -> bool + use<> {
        let (is_transfer, wanted) = (
            !self.waits_on().is_empty(),
            match self {
                FileCall::Write { total, .. } => *total,
                FileCall::Copy { len, send: true, .. } => *len,
                FileCall::Socket(_, SocketCall::Send(it)) => {
                    it.bytes.len() as u64 + u64::from(!it.is_whole)
                }
                _ => 0,
            },
        );
        move |reply| match reply {
            None | Some(FileReply::Paused(_)) => is_transfer,
            Some(FileReply::Written { count, more: false } | FileReply::Number(count)) => {
                *count < wanted
            }
            Some(FileReply::Received(message)) => message.more,
            Some(_) => false,
        }
    }
}

/// A change to a name, or to a file other than by writing to it.
#[derive(Debug, Serialize, Deserialize)]
#[rustfmt::skip]
pub enum Change {
    MakeDirectory { path: Path, mode: u32 },
    MakeNode { path: Path, mode: u32, device: u64 },
    Symlink { path: Path, target: ByteBuf },
    Link { existing: Subject, path: Path },
    Rename { from: Path, to: Path, flags: u32 },
    Remove { path: Path, directory: bool },
    Mode { subject: Subject, mode: u32 },
    Owner { subject: Subject, user: Option<u32>, group: Option<u32> },
    /// The nanoseconds may be `UTIME_NOW` or `UTIME_OMIT`.
    Times { subject: Subject, accessed: Timestamp, modified: Timestamp },
    /// An extended attribute. With no value, it is removed.
    Attribute { subject: Subject, name: ByteBuf, value: Option<ByteBuf>, flags: u32 },
    Truncate { subject: Subject, len: u64 },
    Allocate { fd: Fd, mode: u32, offset: u64, len: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
#[rustfmt::skip]
pub enum FileReply {
    Failed(Errno),
    /// Linux might have done it, but we cannot. The user is told `what`.
    Refused { what: String, errno: Errno },
    Number(u64),
    Pair(Fd, Fd),
    Bytes(ByteBuf),
    /// The same, from a mapped program or library. Its pages do not follow the file.
    Code(ByteBuf),
    /// With `more`, the caller must go on with `ReadMore` or `Unread`.
    Data { bytes: ByteBuf, more: bool },
    Located(Box<Located>),
    /// `count` is since the `Write`. With `more`, the caller must go on with `WriteMore`.
    Written { count: u64, more: bool },
    Accepted(Accepted),
    Received(Box<Incoming>),
    /// It was cancelled, with no effect, while a socket's time-out ran. That ends at this time.
    Paused(JobTime),
    Lock(RangeLock),
    TimerReading(TimerReading),
    /// The file is the caller's own memory, which it must read at this address.
    InMemory(Addr),
    Events(Vec<u16>),
    EpollEvents(Vec<EpollEvent>),
    Status(Box<Status>),
    /// The words of a `struct statfs`, without its padding.
    FileSystem([u64; 11]),
    Entries(Vec<Entry>),
    Mappable { file: Option<FileId>, writable: bool },
    /// A number is eight `bytes`. If a review `is_due`, the file has been much used.
    Accessed { bytes: ByteBuf, is_due: bool },
    IsDirect(bool),
    Files(Vec<FileId>),
    /// Nothing was done, because a shared mapping may hold newer bytes. The call comes back.
    Overlaps(Overlap, Box<FileCall>),
    /// Nothing was mapped. The file has been rewritten, and a sweep may show that to be harmless.
    NeedsSweep,
    /// Nothing was read, because the file's text is made from a [`Survey`]. The call comes back.
    NeedsSurvey(Box<FileCall>),
}
