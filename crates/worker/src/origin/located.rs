//! Reading input here, if this node sees the very file that the origin does.

use std::ffi::OsStr;
use std::fs::File;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use tessellate_linux::calls::Located;
use tessellate_sys::file_version;

/// The file is opened each time, since that is what makes a network file system check its cache.
pub fn read_located(located: &Located, range: Range<u64>) -> Option<Vec<u8>> {
    let path = OsStr::from_bytes(&located.path);
    // The name may mean anything here, and merely opening a pipe or a device has effects.
    std::fs::symlink_metadata(path).ok().filter(|it| it.is_file())?;
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok()?;
    file_version(&file).filter(|version| *version == located.version)?;
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).ok()?;
    (range.start != located.range.start || bytes.starts_with(&located.sample)).then_some(bytes)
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
}
