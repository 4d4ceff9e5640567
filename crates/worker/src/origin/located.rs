//! Reading input here, if this node sees the very file that the origin does.

use std::ffi::OsStr;
use std::fs::File;
use std::io::IoSliceMut;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use rustix::io::{ReadWriteFlags, preadv2};
use tessellate_linux::calls::Located;
use tessellate_protocol::loan::Place;
use tessellate_sys::file_version;
use tessellate_types::FileVersion;

/// The file is opened each time, since that is what makes a network file system check its cache.
fn open_same(path: &[u8], version: &FileVersion) -> Option<File> {
    let path = OsStr::from_bytes(path);
    // The name may mean anything here, and merely opening a pipe or a device has effects.
    std::fs::symlink_metadata(path).ok().filter(|it| it.is_file())?;
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok()?;
    (file_version(&file)? == *version).then_some(file)
}

fn read(file: &File, range: Range<u64>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).ok().map(|()| bytes)
}

/// `None` unless all of it is in the kernel's cache.
fn read_cached(file: &File, range: Range<u64>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let into = &mut [IoSliceMut::new(&mut bytes)];
    let count = preadv2(file, into, range.start, ReadWriteFlags::NOWAIT).ok()?;
    (count == bytes.len()).then_some(bytes)
}

pub fn read_located(located: &Located, range: Range<u64>) -> Option<Vec<u8>> {
    let bytes = read(&open_same(&located.path, &located.version)?, range.clone())?;
    (range.start != located.range.start || bytes.starts_with(&located.sample)).then_some(bytes)
}

/// Gives only bytes that the file had when it was lent. Newer ones could tell the program of a change
/// to another file, which has been read ahead.
pub fn read_in_place(place: &Place, range: Range<u64>, may_wait: bool) -> Option<Vec<u8>> {
    let Place { path, version, sample: (at, sample), is_on_disk } = place;
    let read = if may_wait { read } else { is_on_disk.then_some(read_cached)? };
    let file = open_same(path, version)?;
    read(&file, *at..at + sample.len() as u64).filter(|it| it == &**sample)?;
    let bytes = read(&file, range)?;
    let is_unchanged = match is_on_disk {
        true => file_version(&file) == Some(*version),
        false => open_same(path, version).is_some(),
    };
    is_unchanged.then_some(bytes)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_the_same_version_of_the_same_file_is_read() {
        let home = tempfile::tempdir().unwrap();
        let (path, copy) = (home.path().join("in"), home.path().join("copy"));
        let locate = || Located {
            path: path.as_os_str().as_bytes().to_vec().into(),
            version: file_version(File::open(&path).unwrap()).unwrap(),
            range: 1..4,
            sample: b"b".to_vec().into(),
        };
        fs::write(&path, "abcd").unwrap();
        let located = locate();
        assert_eq!(read_located(&located, 1..4).unwrap(), b"bcd");
        assert_eq!(read_located(&Located { sample: b"x".to_vec().into(), ..locate() }, 1..4), None);

        fs::copy(&path, &copy).unwrap();
        fs::rename(&copy, &path).unwrap();
        assert_eq!(read_located(&located, 1..4), None);

        let located = locate();
        fs::write(&path, "abcde").unwrap();
        assert_eq!(read_located(&located, 1..4), None);
    }

    #[test]
    fn a_file_that_has_changed_since_it_was_lent_is_not_read_in_place() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "abcd").unwrap();
        let place = Place {
            path: file.path().as_os_str().as_bytes().to_vec().into(),
            version: file_version(file.as_file()).unwrap(),
            sample: (1, b"b".to_vec().into()),
            is_on_disk: false,
        };
        assert_eq!(read_in_place(&place, 2..4, true).unwrap(), b"cd");
        // A server may keep it waiting.
        assert_eq!(read_in_place(&place, 2..4, false), None);
        let other = Place { sample: (1, b"x".to_vec().into()), ..place.clone() };
        assert_eq!(read_in_place(&other, 2..4, true), None);
        fs::write(&file, "abcde").unwrap();
        assert_eq!(read_in_place(&place, 2..4, true), None);
    }
}
