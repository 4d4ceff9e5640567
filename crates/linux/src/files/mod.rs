//! Descriptors and paths, as the guest uses them.
//!
//! Nothing is kept here. A call's arguments are copied out of the guest, the origin carries it
//! out on the launching machine (or this node does, if it has the file on loan), and the results
//! are copied back.

mod ask;
mod attributes;
mod buffers;
mod change;
mod control;
mod data;
mod descriptors;
mod look;
mod mapped;
mod messages;
mod own_memory;
mod own_use;
mod paths;
mod socket;
mod telling;
mod timer;
mod wait;

pub use mapped::{
    MappedFile, copies, follow, forget, forget_read, is_barred, list, map, mapped_bytes,
    read_mapped, read_past_bar, remapped, review_direct, sync_mapped, tell, turn, will_copy,
    write_back, write_back_region,
};
pub use own_use::{access, announce, close, open, pread, status};
pub use telling::{save_before_telling, save_copies};
pub(crate) use telling::{send, send_promptly};

crate::table::syscall_table! {
    partial open => descriptors::open, "See `openat`.";
    full creat => descriptors::creat;
    partial openat => descriptors::openat, "`O_DIRECT` is accepted, but the page cache is used. `/proc` and `/sys` describe the cluster as one machine; files there that we do not make up for the program's own process are refused.";
    declined openat2 => ENOSYS, "Programs fall back to `openat`.";
    full close => descriptors::close;
    partial close_range => descriptors::close_range, "`CLOSE_RANGE_UNSHARE` works only in a child.";
    full dup => descriptors::dup;
    full dup2 => descriptors::dup2;
    full dup3 => descriptors::dup3;
    full pipe => descriptors::pipe;
    full pipe2 => descriptors::pipe2, "No checkpoint is taken while a packet (`O_DIRECT`) waits.";
    full eventfd => descriptors::eventfd;
    full eventfd2 => descriptors::eventfd2;
    partial timerfd_create => timer::create, "Not on the clocks that wake a machine. Like every timer, it stands still while the job is stopped.";
    full timerfd_settime => timer::settime;
    full timerfd_gettime => timer::gettime;
    full memfd_create => descriptors::memfd_create;

    partial socket => socket::socket, "Unix, IPv4 and IPv6, and netlink for asking about routes and interfaces. It is made on the launching machine. Its traffic [cannot be rolled back](sockets.md).";
    partial socketpair => socket::socketpair, "Only `AF_UNIX`. Its ends can be given no address. No checkpoint is taken while a datagram waits.";
    full bind => socket::bind;
    partial connect => socket::connect, "`nscd` seems not to be running, so the C library looks names up by itself.";
    full listen => socket::listen;
    full accept => socket::accept;
    full accept4 => socket::accept4;
    full shutdown => socket::shutdown;
    full getsockname => socket::getsockname;
    full getpeername => socket::getpeername;
    partial setsockopt => socket::setsockopt, "The common options of sockets, IP, IPv6, TCP and netlink. No filters, zero-copy or kernel TLS.";
    partial getsockopt => socket::getsockopt, "See `setsockopt`.";
    partial sendto => messages::sendto, "No `MSG_FASTOPEN`, and no datagram of over 1 MiB.";
    partial sendmsg => messages::sendmsg, "As `sendto`. Descriptors cannot be sent.";
    partial sendmmsg => messages::sendmmsg, "See `sendmsg`.";
    full recvfrom => messages::recvfrom;
    partial recvmsg => messages::recvmsg, "Descriptors that arrive are closed, and reported as `MSG_CTRUNC`.";
    partial recvmmsg => messages::recvmmsg, "See `recvmsg`.";

    partial fcntl => control::fcntl, "Flags, duplicates, locks, pipe sizes and seals. No leases, notification or `O_ASYNC`, and no `F_SETLK` in a child before `execve`.";
    partial ioctl => control::ioctl, "A terminal's settings, size and process group, `FIONREAD`, `FIONBIO` and `FIOCLEX`. The requests that list and describe network interfaces, which are the launching machine's; not `SIOCETHTOOL`.";
    full flock => control::flock;

    full read => data::read;
    full pread64 => data::pread;
    full readv => data::readv;
    full preadv => data::preadv;
    partial preadv2 => data::preadv2, "No flags.";
    full write => data::write;
    full pwrite64 => data::pwrite;
    full writev => data::writev;
    full pwritev => data::pwritev;
    partial pwritev2 => data::pwritev2, "No flags.";
    full lseek => data::lseek;
    partial sendfile => data::sendfile, "Not on a file that has been mapped shared.";
    partial copy_file_range => data::copy_file_range, "Not on a file that has been mapped shared.";
    declined splice => EINVAL, "Programs fall back to `read` and `write`, as they must for many kinds of file.";
    full sync => data::sync;
    full syncfs => data::syncfs;
    full fsync => data::fsync;
    full fdatasync => data::fdatasync;
    partial sync_file_range => data::fdatasync, "Syncs the whole file's data.";
    full fadvise64 => data::fadvise;
    full readahead => data::readahead;

    full poll => wait::poll;
    full ppoll => wait::ppoll;
    full select => wait::select;
    full pselect6 => wait::pselect;
    full epoll_create => wait::epoll_create;
    full epoll_create1 => wait::epoll_create1;
    partial epoll_ctl => wait::epoll_ctl, "A descriptor and its duplicate cannot both be in one set.";
    full epoll_wait => wait::epoll_wait, "After a recovery, an edge-triggered watch may fire once more.";
    full epoll_pwait => wait::epoll_pwait;
    full epoll_pwait2 => wait::epoll_pwait2;

    full stat => look::stat, "A file keeps its device and inode number through a recovery, so other processes may see different ones.";
    full lstat => look::lstat;
    full fstat => look::fstat;
    full newfstatat => look::fstatat;
    partial statx => look::statx, "The basic fields and the time of birth.";
    full statfs => look::statfs;
    full fstatfs => look::fstatfs;
    full access => look::access;
    full faccessat => look::faccessat;
    full faccessat2 => look::faccessat2;
    full readlink => look::readlink;
    full readlinkat => look::readlinkat;
    full getdents => look::getdents;
    full getdents64 => look::getdents64;
    full getxattr => look::getxattr;
    full lgetxattr => look::lgetxattr;
    full fgetxattr => look::fgetxattr;
    full listxattr => look::listxattr;
    full llistxattr => look::llistxattr;
    full flistxattr => look::flistxattr;
    full setxattr => attributes::setxattr;
    full lsetxattr => attributes::lsetxattr;
    full fsetxattr => attributes::fsetxattr;
    full removexattr => attributes::removexattr;
    full lremovexattr => attributes::lremovexattr;
    full fremovexattr => attributes::fremovexattr;

    full mkdir => change::mkdir;
    full mkdirat => change::mkdirat;
    full mknod => change::mknod;
    full mknodat => change::mknodat;
    full symlink => change::symlink;
    full symlinkat => change::symlinkat;
    full link => change::link;
    full linkat => change::linkat;
    full rename => change::rename;
    full renameat => change::renameat;
    full renameat2 => change::renameat2;
    full unlink => change::unlink;
    full unlinkat => change::unlinkat;
    full rmdir => change::rmdir;
    full chmod => change::chmod;
    full fchmod => change::fchmod;
    full fchmodat => change::fchmodat;
    declined fchmodat2 => ENOSYS, "C libraries fall back to `fchmodat`.";
    full chown => change::chown;
    full lchown => change::lchown;
    full fchown => change::fchown;
    full fchownat => change::fchownat;
    full utime => change::utime;
    full utimes => change::utimes;
    full futimesat => change::futimesat;
    full utimensat => change::utimensat;
    full truncate => change::truncate;
    full ftruncate => change::ftruncate;
    full fallocate => change::fallocate;

    partial chdir => paths::chdir, "Not into the parts of `/proc` and `/sys` that we make up.";
    partial fchdir => paths::fchdir, "See `chdir`.";
    full getcwd => paths::getcwd;
    full umask => paths::umask;
}
