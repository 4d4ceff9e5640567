//! What is not a file on disk: pipes, counters, locks, mappings, signals and timers.

use tessellate_linux::calls::{
    EpollEvent, Occasion, RangeLock, SigSet, TimerId, TimerReading, TimerSetting,
};

use tessellate_linux::calls::SocketCall;

use super::*;

fn new_fd(job: &Job, call: FileCall) -> Fd {
    Fd(job.number(call).unwrap() as i32)
}

#[test]
fn pipes_sockets_counters_and_epoll_sets_return() {
    let _alone = NO_FORKS.read();
    let mut job = Job::start(Vec::new());
    let (reader, writer) = job.pipe();
    let kind = libc::SOCK_STREAM as u32;
    let FileReply::Pair(near, far) = job.call(FileCall::SocketPair { kind }) else { panic!() };
    let counter = new_fd(&job, FileCall::EventCounter { initial: 26, flags: 0 });
    let epoll = new_fd(&job, FileCall::Epoll { close_on_exec: false });
    let event = EpollEvent { events: libc::EPOLLIN as u32, data: 0xabc };
    let operation = libc::EPOLL_CTL_ADD;
    job.number(FileCall::EpollControl { epoll, operation, fd: counter, event }).unwrap();
    job.put(writer, b"piped");
    job.number(FileCall::Close(writer)).unwrap();
    job.put(near, b"sent");
    job.number(FileCall::Socket(near, SocketCall::Shutdown { how: libc::SHUT_WR })).unwrap();

    for round in 0..3 {
        if round < 2 {
            job.checkpoint();
        }
        let ready = job.call(FileCall::EpollWait { epoll, most: 4, timeout: Some(Duration::ZERO) });
        assert!(
            matches!(ready, FileReply::EpollEvents(it) if it.len() == 1 && it[0].data == 0xabc)
        );
        assert_eq!(job.bytes(read(counter, 8)), 26_u64.to_ne_bytes());
        for (fd, content) in [(reader, &b"piped"[..]), (far, b"sent")] {
            assert_eq!(job.bytes(read(fd, 100)), content);
            assert_eq!(job.bytes(read(fd, 100)), b"");
        }
        job.put(far, b"back");
        assert_eq!(job.bytes(read(near, 100)), b"back");
        job.resume(Vec::new()).unwrap();
    }
}

#[test]
fn a_mapped_memfd_keeps_its_id_content_and_seals() {
    let mut job = Job::start(Vec::new());
    let name = b"scratch".to_vec().into();
    let fd = new_fd(&job, FileCall::MemoryFile { name, flags: libc::MFD_ALLOW_SEALING });
    job.put(fd, b"before");
    let seals = |command| FileCall::Control { fd, command, argument: libc::F_SEAL_GROW as u32 };
    job.number(seals(libc::F_ADD_SEALS)).unwrap();
    let mapped = job.call(FileCall::Map { fd, shared: true, write: true, len: u64::MAX });
    let FileReply::Mappable { file: Some(file), .. } = mapped else { panic!() };
    job.checkpoint();
    job.number(FileCall::WriteMapped {
        file,
        offset: 0,
        bytes: b"after!".to_vec().into(),
        occasion: Occasion::Plain,
    })
    .unwrap();
    job.recover().unwrap();
    assert_eq!(
        job.bytes(FileCall::ReadMapped {
            file,
            offset: 0,
            len: 100,
            is_shared: true,
            will_be_saved: false
        }),
        b"before"
    );
    assert_eq!(job.number(seals(libc::F_GET_SEALS)), Ok(libc::F_SEAL_GROW as u64));
}

#[test]
fn locks_survive_a_checkpoint_and_a_recovery() {
    let _alone = NO_FORKS.read();
    let mut job = Job::start(Vec::new());
    let fd = job.make("locked", b"content");
    let lock = RangeLock { kind: libc::F_WRLCK as i16, whence: 0, start: 2, len: 3, pid: 0 };
    job.call(FileCall::LockRange { fd, command: libc::F_SETLK, lock });
    job.number(FileCall::LockFile { fd, operation: libc::LOCK_EX }).unwrap();
    job.checkpoint();
    for _ in 0..2 {
        let command = libc::F_OFD_GETLK;
        let found =
            job.call(FileCall::LockRange { fd, command, lock: RangeLock { len: 0, ..lock } });
        assert!(
            matches!(found, FileReply::Lock(it) if (it.kind, it.start, it.len) == (lock.kind, 2, 3))
        );
        assert!(job.outside("locked").try_lock().is_err());
        job.recover().unwrap();
    }
}

#[test]
fn a_lock_that_outlasted_a_recovery_is_in_the_next_checkpoint() {
    let _alone = NO_FORKS.read();
    let mut job = Job::start(Vec::new());
    let fd = job.make("locked", b"content");
    let byte = |start| RangeLock { kind: libc::F_WRLCK as i16, whence: 0, start, len: 1, pid: 0 };
    job.call(FileCall::LockRange { fd, command: libc::F_SETLK, lock: byte(1) });
    job.checkpoint();
    job.call(FileCall::LockRange { fd, command: libc::F_SETLK, lock: byte(5) });
    job.recover().unwrap();
    job.checkpoint();
    job.resume(Vec::new()).unwrap();
    let is_locked = |start| {
        let ask = FileCall::LockRange { fd, command: libc::F_OFD_GETLK, lock: byte(start) };
        matches!(job.call(ask), FileReply::Lock(it) if it.kind == libc::F_WRLCK as i16)
    };
    assert_eq!([1, 5].map(is_locked), [true, false]);
}

#[test]
fn pending_signals_and_timers_return() {
    let mut job = Job::start(Vec::new());
    let (pid, hour) = (job.origin.pid(), Duration::from_secs(3600));
    let alarm = |first| {
        let new = Some(TimerSetting { first, is_absolute: false, interval: Duration::ZERO });
        ProcessCall::SwapTimer { timer: TimerId::Alarm, new, clocks: None }
    };
    let sent = tessellate_sys::child::Sent { signal: libc::SIGUSR1, ..Default::default() };
    job.origin.signal(None, sent.into());
    job.process_call(pid, alarm(hour));
    job.checkpoint();
    job.process_call(pid, ProcessCall::Accept(SigSet::of(&[libc::SIGUSR1])));
    job.process_call(pid, alarm(2 * hour));
    job.resume(Vec::new()).unwrap();
    let pending =
        SigSet::try_from(job.process_call(pid, ProcessCall::Pending { blocked: SigSet::ALL }))
            .unwrap();
    assert!(pending.contains(libc::SIGUSR1));
    assert_eq!(TimerReading::try_from(job.process_call(pid, alarm(hour))).unwrap().left, hour);
}

#[test]
fn retiring_interrupts_calls() {
    let job = Job::start(Vec::new());
    let (reader, _) = job.pipe();
    let blocked = Guest::start(&job, read(reader, 1));
    job.origin.retire();
    assert!(blocked.wait().is_err());
    assert!(Guest::start(&job, open("late", libc::O_CREAT)).wait().is_err());
}

fn names(job: &Job, fd: Fd, room: u32) -> Vec<Vec<u8>> {
    let FileReply::Entries(entries) = job.call(FileCall::List { fd, room }) else { panic!() };
    entries.into_iter().map(|entry| entry.name.into_vec()).collect()
}

/// On tmpfs, as on XFS, a file that is made again gets a new place in its directory.
#[test]
fn a_listing_that_is_under_way_gives_each_name_once() {
    let mut job = Job::stopped();
    job.home = TempDir::new_in("/dev/shm").unwrap().into();
    job.resume(Vec::new()).unwrap();
    for name in 0..20 {
        job.make(&format!("{name:02}"), b"content");
    }
    let fd = job.open(".", libc::O_RDONLY).unwrap();
    let mut seen = Vec::new();
    loop {
        let some = names(&job, fd, 100);
        if some.is_empty() || seen.len() > 22 {
            break;
        }
        seen.extend(some);
        job.checkpoint();
        job.resume(Vec::new()).unwrap();
    }

    job.number(FileCall::Seek { fd, offset: 0, whence: libc::SEEK_SET }).unwrap();
    let mut all = names(&job, fd, 4096);
    all.sort();
    seen.sort();
    assert_eq!((seen.len(), seen), (22, all));
}

fn socket_pair(job: &Job, kind: i32) -> (Fd, Fd) {
    let kind = (kind | libc::SOCK_NONBLOCK) as u32;
    let FileReply::Pair(near, far) = job.call(FileCall::SocketPair { kind }) else { panic!() };
    (near, far)
}

#[test]
fn a_full_socket_returns_however_it_was_filled() {
    for piece in [1, 4096, 20_000, 32_768, 36_000, 100_000, 1 << 20] {
        let mut job = Job::start(Vec::new());
        let (near, far) = socket_pair(&job, libc::SOCK_STREAM);
        let fill = |job: &Job, fd| {
            std::iter::from_fn(|| job.number(write(fd, &vec![7; piece])).ok()).sum::<u64>()
        };
        let held = [(far, fill(&job, near)), (near, fill(&job, far))];
        job.checkpoint();
        job.recover().unwrap();
        for (fd, count) in held {
            assert_eq!(job.bytes(read(fd, 1 << 20)).len() as u64, count);
        }
        assert_eq!(fill(&job, near), held[0].1, "its limit is as it was");
    }
}

#[test]
fn a_reset_and_a_shut_datagram_socket_return() {
    let _alone = NO_FORKS.read();
    let mut job = Job::start(Vec::new());
    let ((reset, closed), (shut, _)) =
        (socket_pair(&job, libc::SOCK_STREAM), socket_pair(&job, libc::SOCK_DGRAM));
    job.put(reset, b"never read");
    job.number(FileCall::Close(closed)).unwrap();
    job.number(FileCall::Socket(shut, SocketCall::Shutdown { how: libc::SHUT_WR })).unwrap();
    for _ in 0..2 {
        job.checkpoint();
        job.recover().unwrap();
    }
    assert_eq!(job.number(read(reset, 1)), Err(Errno(libc::ECONNRESET)));
    assert_eq!(job.number(write(shut, b"x")), Err(Errno(libc::EPIPE)));
}

#[test]
fn one_packet_in_a_pipe_delays_a_checkpoint() {
    let job = Job::start(Vec::new());
    let flags = libc::O_DIRECT as u32;
    let FileReply::Pair(_, writer) = job.call(FileCall::Pipe { flags }) else { panic!() };
    job.put(writer, b"packet");
    job.number(FileCall::Close(writer)).unwrap();
    assert!(job.origin.cut().is_err_and(|why| why.0.contains("packets")));
}

#[test]
fn a_one_shot_watch_that_has_fired_stays_quiet_until_it_is_armed() {
    let _alone = NO_FORKS.read();
    let mut job = Job::start(Vec::new());
    let (epoll, (fd, writer)) =
        (new_fd(&job, FileCall::Epoll { close_on_exec: false }), job.pipe());
    let event = EpollEvent { events: (libc::EPOLLIN | libc::EPOLLONESHOT) as u32, data: 1 };
    let control =
        |job: &Job, operation| job.number(FileCall::EpollControl { epoll, operation, fd, event });
    let fired = |job: &Job| {
        let wait = FileCall::EpollWait { epoll, most: 4, timeout: Some(Duration::ZERO) };
        let FileReply::EpollEvents(events) = job.call(wait) else { panic!() };
        events.len()
    };
    control(&job, libc::EPOLL_CTL_ADD).unwrap();
    job.number(FileCall::Close(writer)).unwrap();
    assert_eq!(fired(&job), 1);
    for _ in 0..2 {
        job.checkpoint();
        job.recover().unwrap();
        assert_eq!(fired(&job), 0);
    }
    assert_eq!(control(&job, libc::EPOLL_CTL_ADD), Err(Errno(libc::EEXIST)));
    control(&job, libc::EPOLL_CTL_MOD).unwrap();
    assert_eq!([fired(&job), fired(&job)], [1, 0]);
    job.recover().unwrap();
    control(&job, libc::EPOLL_CTL_DEL).unwrap();
    assert_eq!(control(&job, libc::EPOLL_CTL_MOD), Err(Errno(libc::ENOENT)));
}

/// With so many deleted files open, some are copied during the cut, while all threads stand still.
#[test]
fn a_cut_copies_no_holes() {
    const FAR: u64 = 32 << 20;
    let bytes_written = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
    };
    let mut job = Job::start(Vec::new());
    let put_at = |job: &Job, fd, offset| {
        let (at, bytes) = (Position::At(offset), b"x".to_vec().into());
        job.number(FileCall::Write { fd, at, bytes, total: 1 }).unwrap();
    };
    let files = Vec::from_iter((0..70).map(|_| {
        let fd = job.make("sparse", b"");
        put_at(&job, fd, FAR);
        job.remove("sparse").unwrap();
        fd
    }));
    let before = bytes_written();
    let cut = job.origin.cut().unwrap();
    assert!(bytes_written() - before < FAR);

    files.iter().for_each(|&fd| put_at(&job, fd, FAR / 2));
    job.store.started += 1;
    let image = cut.save(&mut job.store).unwrap();
    job.record(&image);
    job.resume(Vec::new()).unwrap();
    for fd in files {
        let byte_at = |offset| job.bytes(FileCall::Read { fd, at: Position::At(offset), len: 1 });
        assert_eq!([byte_at(FAR / 2), byte_at(FAR)], [b"\0", b"x"]);
    }
}
