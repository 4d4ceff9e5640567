//! The files behind mappings.

use tessellate_linux::calls::Overlap;
use tessellate_types::FileId;

use super::*;

impl Guest {
    fn map(&self, fd: Fd, shared: bool) -> Result<FileId, Errno> {
        match self.call(FileCall::Map { fd, shared, write: true }) {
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
    guest.number(FileCall::WriteMapped { file, offset: 2, bytes }).unwrap();
    assert_eq!(guest.content("data"), b"beAFTE");
    assert_eq!(guest.bytes(FileCall::ReadMapped { file, offset: 4, len: 4096 }), b"TE");
}

#[test]
fn a_write_under_a_shared_mapping_waits_until_its_own_bytes_are_settled() {
    let guest = Guest::new();
    let fd = guest.create("data", b"......");
    let file = guest.map(fd, true).unwrap();
    let FileReply::Overlaps(stale, call) = guest.call(write(fd, b"ab")) else { panic!() };
    assert_eq!(stale, Overlap { file, bytes: 0..2, changes: true });

    guest.number(FileCall::Seek { fd, offset: 3, whence: libc::SEEK_SET }).unwrap();
    let FileReply::Overlaps(fresh, call) = guest.call(FileCall::Settled(stale, call)) else {
        panic!("the write went where nothing was settled")
    };
    assert_eq!(guest.content("data"), b"......");
    assert_eq!(guest.number(FileCall::Settled(fresh, call)), Ok(2));
    assert_eq!(guest.content("data"), b"...ab.");
}
