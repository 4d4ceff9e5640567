//! A call that blocks happens exactly once, or not at all.

use std::thread::{scope, sleep};

use tessellate_linux::calls::Change;

use super::*;

impl Guest {
    fn assert_cancellable(&self, call: FileCall) {
        let pending = self.start(call);
        assert!(pending.1.recv_timeout(Duration::from_millis(30)).is_err(), "it did not wait");
        self.origin.cancel(pending.0);
        assert!(pending.wait().is_err());
    }
}

#[test]
fn every_kind_of_wait_can_be_cancelled() {
    let guest = Guest::new();
    let (reader, writer) = guest.pipe();
    guest.assert_cancellable(read(reader, 1));
    let watched = vec![(reader, libc::POLLIN as u16)];
    guest.assert_cancellable(FileCall::Poll { watched, timeout: None });

    let room =
        guest.number(FileCall::Control { fd: writer, command: libc::F_GETPIPE_SZ, argument: 0 });
    guest.number(write(writer, &vec![1; room.unwrap() as usize])).unwrap();
    guest.assert_cancellable(write(writer, b"never"));
    assert_eq!(guest.bytes(read(reader, 1 << 20)), vec![1; room.unwrap() as usize]);

    let fifo = Change::MakeNode { path: path("fifo"), mode: libc::S_IFIFO | 0o600, device: 0 };
    guest.number(FileCall::Change(fifo)).unwrap();
    guest.assert_cancellable(open("fifo", libc::O_RDONLY));
    assert_eq!(guest.open("fifo", libc::O_WRONLY | libc::O_NONBLOCK), Err(Errno(libc::ENXIO)));

    let fd = guest.create("locked", b"");
    let holder = guest.outside("locked");
    holder.lock().unwrap();
    guest.assert_cancellable(FileCall::LockFile { fd, operation: libc::LOCK_EX });
    holder.unlock().unwrap();
    holder.try_lock().unwrap();
}

#[test]
fn cancels_that_race_with_data_lose_and_repeat_nothing() {
    let guest = Guest::new();
    let (reader, writer) = guest.pipe();
    let sent: Vec<u8> = (0..2000).map(|n| (n % 251) as u8).collect();
    let (mut received, mut cancelled) = (Vec::new(), 0);
    scope(|scope| {
        scope.spawn(|| {
            for (n, byte) in sent.iter().enumerate() {
                // The long pauses make sure that some cancels win.
                sleep(Duration::from_micros(if n % 100 == 0 { 20_000 } else { n as u64 % 200 }));
                guest.number(write(writer, &[*byte])).unwrap();
            }
        });
        while received.len() < sent.len() {
            let pending = guest.start(read(reader, 3));
            sleep(Duration::from_micros(received.len() as u64 % 3 * 40));
            guest.origin.cancel(pending.0);
            match pending.wait() {
                Ok(reply) => received.extend(bytes_of(reply)),
                Err(Interrupted) => cancelled += 1,
            }
        }
    });
    assert_eq!(received, sent);
    assert!(cancelled > 0);
}

#[test]
fn bytes_that_a_bad_buffer_could_not_take_stay_in_the_pipe() {
    let guest = Guest::new();
    let (reader, writer) = guest.pipe();
    guest.number(write(writer, b"abc")).unwrap();
    let bytes = guest.bytes(read(reader, 10)).split_off(1).into();
    guest.number(FileCall::Unread { fd: reader, at: Position::Current, bytes }).unwrap();
    let poll = FileCall::Poll { watched: vec![(reader, libc::POLLIN as u16)], timeout: None };
    assert!(matches!(guest.call(poll), FileReply::Events(found) if found == [libc::POLLIN as u16]));
    assert_eq!(guest.bytes(read(reader, 10)), b"bc");
}
