//! The files behind mappings.

use tessellate_linux::calls::{Occasion, Overlap, Prerequisite};
use tessellate_types::FileId;

use super::*;

impl Guest {
    fn call_again(&self, settled: Overlap, call: Box<FileCall>) -> FileReply {
        let call = Call::FileAgain(Prerequisite::Settled(settled), call);
        self.submit(self.origin.pid(), call).wait().unwrap()
    }

    fn map(&self, fd: Fd, shared: bool) -> Result<FileId, Errno> {
        match self.call(FileCall::Map { fd, shared, write: true, len: u64::MAX }) {
            FileReply::Mappable { file, .. } => Ok(file.unwrap()),
            FileReply::Failed(errno) => Err(errno),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_mapped_file_outlives_its_descriptor_and_never_grows() {
    let guest = Guest::new();
    let fd = guest.create("data", b"before");
    let read_only = guest.open("data", libc::O_RDONLY).unwrap();
    assert_eq!(guest.map(read_only, true), Err(Errno::EACCES));
    assert_eq!(guest.map(guest.pipe().0, false), Err(Errno::ENODEV));
    let file = guest.map(read_only, false).unwrap();
    assert_eq!(guest.map(fd, true), Ok(file));

    guest.number(FileCall::Close(fd)).unwrap();
    let bytes = b"AFTERWARDS".to_vec().into();
    guest
        .number(FileCall::WriteMapped { file, offset: 2, bytes, occasion: Occasion::Plain })
        .unwrap();
    assert_eq!(guest.content("data"), b"beAFTE");
    assert_eq!(
        guest.bytes(FileCall::ReadMapped {
            file,
            offset: 4,
            len: 4096,
            is_shared: true,
            will_be_saved: false
        }),
        b"TE"
    );
}

#[test]
fn a_write_under_a_shared_mapping_waits_until_its_own_bytes_are_settled() {
    let guest = Guest::new();
    let fd = guest.create("data", b"......");
    let file = guest.map(fd, true).unwrap();
    let FileReply::Overlaps(stale, call) = guest.call(write(fd, b"ab")) else { panic!() };
    assert_eq!(
        stale,
        Overlap { file, bytes: 0..2, changes: true, was_copied: false, is_direct: false }
    );

    guest.number(FileCall::Seek { fd, offset: 3, whence: libc::SEEK_SET }).unwrap();
    let FileReply::Overlaps(fresh, call) = guest.call_again(stale, call) else {
        panic!("the write went where nothing was settled")
    };
    assert_eq!(guest.content("data"), b"......");
    assert!(matches!(guest.call_again(fresh, call), FileReply::Written { count: 2, .. }));
    assert_eq!(guest.content("data"), b"...ab.");
}

#[test]
fn a_first_shared_mapping_waits_for_a_write_that_is_under_way() {
    let guest = Guest::new();
    let (fd, other) = (guest.create("data", b"...."), guest.create("other", b"...."));
    let (at, bytes) = (Position::At(0), b"ab".to_vec().into());
    let begun = guest.call(FileCall::Write { fd, at, bytes, total: 4 });
    assert!(matches!(begun, FileReply::Written { count: 2, more: true }));

    let map = |fd| {
        guest.start_as(Tid(7), FileCall::Map { fd, shared: true, write: false, len: u64::MAX })
    };
    map(other).wait().unwrap();
    let abandoned = map(fd);
    guest.origin.cancel(abandoned.0);
    assert!(abandoned.wait().is_err(), "the mapping could be filled before the write ends");

    let mapping = map(fd);
    guest.number(FileCall::WriteMore(b"cd".to_vec().into())).unwrap();
    assert!(matches!(mapping.wait(), Ok(FileReply::Mappable { .. })));
}
