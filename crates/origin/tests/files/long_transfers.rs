//! Transfers of several chunks, with another thread's calls between the chunks.

use tessellate_linux::calls::CHUNK;

use super::*;

const LEN: usize = CHUNK as usize;
const TIME_TO_OVERTAKE: std::time::Duration = std::time::Duration::from_millis(100);

impl Guest {
    fn other_thread(&self, call: FileCall) -> FileReply {
        self.start_as(Tid(1), call).wait().unwrap()
    }

    fn begin_write(&self, fd: Fd, total: u64) {
        let call = FileCall::Write { fd, at: Position::Current, bytes: vec![1; LEN].into(), total };
        assert!(matches!(self.call(call), FileReply::Written { count: CHUNK, more: true }));
    }
}

#[test]
fn a_long_read_is_one_run_of_the_file() {
    let guest = Guest::new();
    let fd = guest.create("in", &[&[1; LEN][..], b"mine", b"theirs"].concat());
    assert!(matches!(guest.call(read(fd, CHUNK + 4)), FileReply::Data { more: true, .. }));
    let theirs = guest.start_as(Tid(1), read(fd, 100));
    std::thread::sleep(TIME_TO_OVERTAKE);
    assert_eq!(guest.bytes(FileCall::ReadMore), b"mine");
    assert_eq!(bytes_of(theirs.wait().unwrap()), b"theirs");
}

#[test]
fn a_long_read_moves_the_offset_only_over_what_was_stored() {
    let guest = Guest::new();
    let fd = guest.create("in", &vec![1; 3 * LEN]);
    let bytes = guest.bytes(read(fd, 5 * CHUNK)).split_off(7).into();
    guest.number(FileCall::Unread { fd, at: Position::Current, bytes }).unwrap();
    assert_eq!(guest.offset(fd), 7);
    let mut reply = guest.call(read(fd, 5 * CHUNK));
    while matches!(reply, FileReply::Data { more: true, .. }) {
        reply = guest.call(FileCall::ReadMore);
    }
    assert_eq!(guest.offset(fd), 3 * CHUNK);
}

#[test]
fn a_long_write_is_one_run_of_the_file() {
    let guest = Guest::new();
    let fd = guest.create("out", b"");
    guest.begin_write(fd, CHUNK + 4);
    let theirs = guest.start_as(Tid(1), write(fd, b"theirs"));
    std::thread::sleep(TIME_TO_OVERTAKE);
    assert_eq!(guest.content("out").len(), LEN);
    assert_eq!(guest.number(FileCall::WriteMore(b"mine".to_vec().into())), Ok(CHUNK + 4));
    theirs.wait().unwrap();
    assert!(guest.content("out") == [&[1; LEN][..], b"mine", b"theirs"].concat());
}

#[test]
fn a_long_append_is_one_run_of_the_file() {
    let guest = Guest::new();
    guest.create("log", b"");
    let [mine, theirs] =
        [(); 2].map(|()| guest.open("log", libc::O_WRONLY | libc::O_APPEND).unwrap());
    guest.begin_write(mine, CHUNK + 4);
    guest.other_thread(write(theirs, b"theirs"));
    assert_eq!(guest.number(FileCall::WriteMore(b"mine".to_vec().into())), Ok(CHUNK + 4));
    assert!(guest.content("log") == [b"theirs", &[1; LEN][..], b"mine"].concat());
}

#[test]
fn a_long_write_that_ends_early_gives_back_its_claim() {
    let guest = Guest::new();
    let fd = guest.create("out", b"");
    guest.begin_write(fd, 3 * CHUNK);
    assert_eq!(guest.number(FileCall::WriteMore(Vec::new().into())), Ok(CHUNK));
    assert_eq!(guest.offset(fd), CHUNK);
}
