//! A node that stands in for the launcher has other servers than that one's machine had.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use tessellate_hostfs::world;
use tessellate_sys::socket::{Bound, bound_by};

use super::address::{Address, is_under};
use crate::OriginState;

/// Besides the name services. These only take logs, or answer for the whole site.
const ALIKE_EVERYWHERE: [&[u8]; 6] = [
    b"/dev/log",
    b"/run/avahi-daemon/",
    b"/run/munge/",
    b"/run/samba/winbindd/",
    b"/run/systemd/journal/",
    b"/var/lib/sss/pipes/",
];

impl OriginState {
    /// Fails if the address might have led to another server on the launching machine.
    pub(crate) fn check_peer(&self, to: &[u8]) -> io::Result<()> {
        if !world::is_visited() {
            return Ok(());
        }
        let to = Address::from(&to);
        let is_alike = |path| ALIKE_EVERYWHERE.iter().any(|it| is_under(path, it));
        // The C library connects to port 0 to sort a host's addresses.
        let is_harmless = to.is_any_port()
            || to.is_name_service()
            || to.is_name_cache()
            || to.path().is_some_and(is_alike);
        match !to.is_of_this_machine() || is_harmless || self.serves(&to)? {
            true => Ok(()),
            false => {
                Err(io::Error::other(format!("{to} is not what it was on the launcher's machine")))
            }
        }
    }

    /// Whether the program, or any of its descendants, has a socket there.
    fn serves(&self, to: &Address) -> io::Result<bool> {
        let mut own = Vec::new();
        for table in self.files.tables.read().values() {
            own.extend(table.lock().iter().flat_map(|(_, it)| it.file.socket_address(false)));
        }
        let to = place_of(to);
        Ok(own.iter().any(|it| leads_to(&to, &place_of(&it.into())))
            || bound_by(&self.family.mark.living()?).iter().any(|it| leads_to(&to, it)))
    }
}

fn place_of(address: &Address) -> Bound {
    let shown = address.iter().skip(2).map(|&it| if it == 0 { b'@' } else { it });
    let name = address.path().map_or_else(|| shown.collect(), Vec::from);
    address.internet().map_or(Bound::Unix(OsStr::from_bytes(&name).into()), Bound::Internet)
}

fn leads_to(to: &Bound, bound: &Bound) -> bool {
    match (to, bound) {
        (Bound::Internet(to), Bound::Internet(own)) => {
            let (wanted, host) = (to.ip().to_canonical(), own.ip().to_canonical());
            // A client tries `localhost` in each family.
            let is_near =
                wanted == host || wanted.is_unspecified() || wanted.is_ipv4() != host.is_ipv4();
            to.port() == own.port() && (host.is_unspecified() || host.is_loopback() && is_near)
        }
        // The kernel keeps a path as it was given, without its working directory.
        (Bound::Unix(to), Bound::Unix(own)) => {
            let is_within = |whole: &Path, end: &Path| {
                end.file_name().is_some() && whole.ends_with(end.strip_prefix(".").unwrap_or(end))
            };
            is_within(to, own) || is_within(own, to)
        }
        (Bound::Internet(_), Bound::Unix(_)) | (Bound::Unix(_), Bound::Internet(_)) => false,
    }
}
